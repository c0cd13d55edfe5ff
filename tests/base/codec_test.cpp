#include "base/codec.hpp"

#include <gtest/gtest.h>

#include "pipeline/frames/follower.hpp"
#include "runtime/role.hpp"

namespace halvard {
namespace {

TEST(Codec, LargeBytesAreNotCopiedEitherWay) {
  const log::Entry entry{.offset = {7}, .body = Bytes(std::vector<uint8_t>(5000, 9))};
  const Rope rope = encode_rope(entry);
  ASSERT_EQ(rope.size(), 3U);
  EXPECT_EQ(rope[1].data(), entry.body.data());

  const Bytes flat = Bytes::join(rope);
  const auto decoded = decode<log::Entry>(flat);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->offset, Offset{7});
  EXPECT_EQ(decoded->body, entry.body);
  EXPECT_EQ(decoded->body.data(), flat.data() + rope[0].size());
}

TEST(Codec, RefusesEveryTruncation) {
  const Bytes whole = encode(Commit{.frame = Frame{.seq = 3, .missing = {"worker-041"}}});
  ASSERT_TRUE(decode<Commit>(whole));
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decode<Commit>(whole.slice(0, size))) << size;
  }
}

TEST(Codec, RefusesAnArrayThatClaimsMoreThanItHolds) {
  EXPECT_FALSE(decode<FrameState>(Bytes({0xdd, 0xff, 0xff, 0xff, 0xff})));
}

TEST(Codec, DispatchCallsTheHandlerOfTheType) {
  std::string name;
  const Message message{Report::kType, encode(Report{.name = "log-0"})};
  EXPECT_TRUE(dispatch(
      message, [&](ReportRequest /*request*/) { name = "wrong"; },
      [&](const Report& report) { name = report.name; }));
  EXPECT_EQ(name, "log-0");
  EXPECT_FALSE(dispatch(message, [](ReportRequest /*request*/) {}));
}

}  // namespace
}  // namespace halvard
