#include "platform/base64.hpp"

#include <gtest/gtest.h>

namespace halvard::shell {
namespace {

TEST(Base64, KeepsEveryLengthAndTrailingZeros) {
  const std::pair<std::string, std::string> cases[] = {
      {"", ""}, {"f", "Zg=="}, {"fo", "Zm8="}, {"foo", "Zm9v"}, {{"\xff\0\0\0", 4}, "/wAAAA=="}};
  for (const auto& [bytes, text] : cases) {
    EXPECT_EQ(to_base64(bytes), text);
    EXPECT_EQ(from_base64(text).text(), bytes);
  }
}

TEST(Base64, DamagedTextGivesNothing) {
  for (const char* text : {"Zg=", "Z!==", "=", "=="})
    EXPECT_TRUE(from_base64(text).empty()) << text;
}

}  // namespace
}  // namespace halvard::shell
