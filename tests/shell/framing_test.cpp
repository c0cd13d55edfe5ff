#include "platform/framing.hpp"

#include <gmock/gmock.h>

namespace halvard::shell {
namespace {

using testing::HasSubstr;

void announce(Inbox& inbox, WireHeader header) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof header>>(header);
  for (const uint8_t& byte : bytes) inbox.take({&byte, 1});
}

TEST(Inbox, RefusesAWrongVersionOrSizeFromTheHeaderAlone) {
  Inbox newer;
  announce(newer, {.version = kWireVersion + 1});
  EXPECT_THAT(newer.error(), HasSubstr("wire version 2"));
  Inbox large;
  announce(large, {.body_bytes = kMaxMessageBytes + 1});
  EXPECT_THAT(large.error(), HasSubstr("over the limit"));
  announce(large, {});
  EXPECT_TRUE(large.messages.empty());
}

TEST(Inbox, UnfinishedMessagesShareTheirRoom) {
  const auto room = std::make_shared<Inbox::Room>(100);
  std::array<Inbox, 3> inboxes;
  for (Inbox& inbox : inboxes) {
    inbox.room = room;
    announce(inbox, {.body_bytes = 40});
  }
  EXPECT_EQ(inboxes[1].error(), "");
  EXPECT_THAT(inboxes[2].error(), HasSubstr("too many large messages"));
  inboxes[0].fill_gap(40);
  EXPECT_EQ(inboxes[0].messages.size(), 1U);
  inboxes[1] = {};
  EXPECT_EQ(*room, 100U);
}

}  // namespace
}  // namespace halvard::shell
