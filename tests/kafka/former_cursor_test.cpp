// Cursors as the bridge of format 5 wrote them. It has read the messages of `Former`, numbered the
// pulses up to the one at 15, and closed the detectors' before the one at 3, since efu2 stalled
// at 8.

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

constexpr std::string_view kStoppedCleanly =
    "9b05009294dc001392a66576656e747300149200049213cf29160707eda9e6e4cf17979cfea769b300cf17979cfe"
    "a769b3000000c2c2000014ff0000cf17979cfe928d1f809001dc001392a66576656e747301089200049207cf4483"
    "502be69224efcf17979cfe5fe32700cf17979cfe5fe327000000c2c2000008ff0000cf17979cfe4e0184009001dc"
    "001392a66d6f74696f6e0001909200cfa7158d0f7ba24925cf17979cfe3c1fe100cf17979cfe3c1fe1000000c2c2"
    "000001ff0000cf17979cfe2a3e3e0090cf7fffffffffffffffdc001392a472756e730001909200cf1cb5da62471d"
    "4a14cf17979cfe362a0000000000c2c2000001ff00000090cf7fffffffffffffffdc001911cf17979cfe8f922f00"
    "cf17979cfe928d1f808094a372756ea372756ecf17979cfe4215c20093cf7fffffffffffffffcf17979cfe362a00"
    "00c3c4180004a3c3953500b000e11f3cfe9c97170000000000005440919201cf17979cfe362a0000920411c29000"
    "9201cf17979cfe362a000091cf33c4a0a753681ce9c2cf011b2e5ec32b300b0092a0a13f9000c200000000dc0010"
    "cf1329a69645a42d4bcf17e87ffb53a7713bcf1938914d315c8d78cf1d3d368a2b6f84dbcf20c091f79b69939dcf"
    "4beac1f768e7f364cf50b73c51868c18d0cf556615be9cd0f986cf5bf04dbc12da35bbcf767671fc48d8f44ecf80"
    "37308a8e8a3892cfaaab626146f0794ecfc53d1c97b00fe702cff85b87045c3caf43cff9f8d842b0a455a2cfff98"
    "6470c7286a77c00001cf17979cfead5f9400cf17979cfe3c1fe100070005";
constexpr std::string_view kKilled =
    "9b05009294dc001392a66576656e74730000909213cf29160707eda9e6e4cf17979cfea769b300cf17979cfea769"
    "b3000000c2c2000000ff00000090cf7fffffffffffffffdc001392a66576656e74730100909207cf4483502be692"
    "24efcf17979cfe5fe32700cf17979cfe5fe327000000c2c2000000ff00000090cf7fffffffffffffffdc001392a6"
    "6d6f74696f6e0000909200cfa7158d0f7ba24925cf17979cfe3c1fe100cf17979cfe3c1fe1000000c2c2000000ff"
    "00000090cf7fffffffffffffffdc001392a472756e730000909200cf1cb5da62471d4a14cf17979cfe362a000000"
    "0000c2c2000000ff00000090cf7fffffffffffffffdc001901000080c0c40090920000c2900092000090c2cf011b"
    "2e5ec32b300b0092a0a13f9000c200000000909e9414080101cf17979cfead5f9400cf17979cfe8f922f0092cf17"
    "979cfe480ba300cf7fffffffffffffff000105c0c000cf7fffffffffffffff90000000000000000005";

Bytes from_hex(std::string_view text) {
  std::string bytes;
  for (size_t at = 0; at < text.size(); at += 2)
    bytes += static_cast<char>(std::stoi(std::string(text.substr(at, 2)), nullptr, 16));
  return Bytes::copy_of(bytes);
}

Bytes message_of(size_t lane, int pulse) {
  const bool is_first = lane == kEventsA;
  return ev44(is_first ? "efu1" : "efu2", {{at(pulse), {is_first ? 1 : 201}, {pulse}}}, 10 + pulse);
}

TEST(Former, ACursorIsTakenOverWithNothingLostOrCountedTwice) {
  const Instrument instrument = test_instrument();
  const Config config = test_config(false);
  const std::vector<Extent> extents{
      {{"events", 0}, 0, 20}, {{"events", 1}, 0, 8}, {{"motion", 0}, 0, 1}, {{"runs", 0}, 0, 1}};
  Cursor cursor = read_cursor(instrument, from_hex(kStoppedCleanly));
  EXPECT_EQ(cursor.started, RunId{1});
  EXPECT_EQ(cursor.makeup, 0);
  // The first new bridge saves it before its first step, and dies.
  std::optional<Assembler> assembler;
  for (int life = 0; life < 2; ++life) {
    cursor = resume(instrument, config, extents, {read_cursor(instrument, encode(cursor))}).cursor;
    assembler.emplace(instrument, config, cursor.checkpoint);
    for (const size_t lane : {kEventsA, kEventsB}) {
      const Place& place = cursor.checkpoint.places[lane];
      for (auto offset = static_cast<int>(place.first_to_read()); offset < place.next; ++offset)
        assembler->restore({{lane, offset}, at(offset), message_of(lane, offset).span()});
    }
    cursor.checkpoint = assembler->checkpoint();
  }
  EXPECT_EQ(assembler->progress().run.value_or(Job{}).name, "run");
  EXPECT_TRUE(assembler->close({{20, 8, 1, 1}, at(20), 0, {0, 0}}).empty());
  assembler->review({.now_ns = at(20), .horizon_ns = at(15)});
  EXPECT_EQ(assembler->progress().sources.at("right").complete_ns, at(3) - 1) << "efu2 is known";

  // Both repeat two messages, and efu2 catches up.
  assembler->take({{kEventsA, 20}, at(20), message_of(kEventsA, 5).span()});
  assembler->take({{kEventsA, 21}, at(20), message_of(kEventsA, 18).span()});
  for (int pulse = 6; pulse < 20; ++pulse)
    assembler->take({{kEventsB, pulse + 2}, at(20), message_of(kEventsB, pulse).span()});
  assembler->take({{kMotion, 1}, at(20), f144("temperature", at(1), 80).span()});
  const Yield yield = assembler->close({{22, 22, 2, 1}, at(20), at(19)});
  EXPECT_EQ(yield.pulses.at(0).info.pulse, Pulse{17});
  EXPECT_THAT(counts(yield, 1), ElementsAre(1, 1, 1, 1));
  EXPECT_THAT(counts(yield, 2), ElementsAre(1, 1, 1, 1));
  std::vector<uint64_t> added;
  for (const auto& [pulse, piece, late] : yield.additions) added.push_back(late ? 0 : pulse.value);
  EXPECT_THAT(added, ElementsAre(9, 10, 11, 12, 13, 14, 15, 16));
  EXPECT_THAT(yield.omissions, IsEmpty());
  EXPECT_THAT(yield.pulses[0].readings, IsEmpty()) << "the reading is known";
}

TEST(Former, ACursorWithAnUnfinishedStepIsRefused) {
  EXPECT_THAT([] { read_cursor(test_instrument(), from_hex(kKilled)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("did not stop cleanly")));
}

}  // namespace
}  // namespace halvard::kafka
