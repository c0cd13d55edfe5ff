#include "platform/framing.hpp"

#include <gmock/gmock.h>

#include "base/at_level.hpp"

namespace halvard::shell {
namespace {

using testing::HasSubstr;

void announce(Inbox& inbox, WireHeader header) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof header>>(header);
  for (const uint8_t& byte : bytes) inbox.take({&byte, 1});
}

TEST(Inbox, RefusesAWrongVersionOrSizeFromTheHeaderAlone) {
  Inbox newer;
  announce(newer, {.level = kBaseLevel + 1});
  EXPECT_THAT(newer.error(), HasSubstr("format level 2"));
  Inbox large;
  announce(large, {.body_bytes = kMaxMessageBytes + 1});
  EXPECT_THAT(large.error(), HasSubstr("over the limit"));
  announce(large, {});
  EXPECT_TRUE(large.messages.empty());
}

constexpr MessageType kLogMessage = 0x0110;
constexpr MessageType kSourceMessage = 0x0301;

TEST(Inbox, RefusesAMessageOfALevelBeyondTheProgram) {
  Inbox inbox;
  inbox.from_member = true;
  announce(inbox, {.type = kLogMessage, .level = static_cast<Level>(program_levels().newest + 1)});
  EXPECT_THAT(inbox.error(), HasSubstr("has only levels up to"));
  EXPECT_LE(known_level(), program_levels().newest);
}

Level level_sent_with(MessageType type) {
  Outbox outbox;
  outbox.push({.type = type});
  std::array<iovec, 1> pieces{};
  return static_cast<const WireHeader*>(outbox.peek(pieces).front().iov_base)->level;
}

TEST(Inbox, LearnsTheLevelFromMembersAloneAndNeverShowsItToSources) {
  const Level before = program_levels().oldest;
  const AtLevel unraised(before);
  const WireHeader header{.type = kLogMessage, .level = program_levels().newest};
  Inbox stranger;
  announce(stranger, header);
  EXPECT_EQ(level_sent_with(kLogMessage), before);
  Inbox member;
  member.from_member = true;
  announce(member, header);
  EXPECT_EQ(level_sent_with(kLogMessage), header.level);
  EXPECT_EQ(level_sent_with(kSourceMessage), kBaseLevel);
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
