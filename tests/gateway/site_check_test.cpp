#include <gmock/gmock.h>

#include "serve/http/http.hpp"

namespace halvard::gateway {
namespace {

TEST(SiteCheck, RefusesARequestThatNamesNoHost) {
  const SiteCheck site({"http://127.0.0.1:1"});
  EXPECT_NO_THROW(site.check("localhost:1", ""));
  for (const char* host : {"", ":1", "/", "[]"}) {
    EXPECT_THAT([&] { site.check(host, ""); },
                testing::ThrowsMessage<Refusal>(testing::HasSubstr("Host header")));
  }
}

}  // namespace
}  // namespace halvard::gateway
