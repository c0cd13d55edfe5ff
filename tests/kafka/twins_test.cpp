// A bridge that keeps crashing, against its twin that never does.

#include <random>

#include "adapters/kafka/batches.hpp"
#include "adapters/kafka/played.hpp"
#include "compute/events/blocks.hpp"
#include "kafka/rig.hpp"
#include "model/instrument/makeup.hpp"

namespace halvard::kafka {
namespace {

/// What producers and users do, and when the bridge steps. Each event has its own time of flight.
struct Story {
  struct Turn {
    Step step;
    uint32_t makeup = 0;
  };

  explicit Story(uint64_t seed) : random(seed) {
    constexpr int kLast = 100;
    uint32_t makeup = 0;
    for (int pulse = 0; pulse <= kLast; ++pulse) {
      for (const size_t lane : {kEventsA, kEventsB}) {
        if (pulse > 0 && random() % 25 == 0) stalled_until[lane] = pulse + below(30);
        if (pulse >= stalled_until[lane] || pulse == kLast) produce(lane, pulse);
      }
      if (below(3) == 0) topics[kMotion].push_back(f144("temperature", at(pulse), pulse));
      if (below(20) == 0) topics[kRuns].push_back(pl72("run", at(pulse + 1) / 1'000'000));
      if (makeup < texts.size() && below(20) == 0) ++makeup;
      complete = std::ranges::min(unsent) - 4;
      Step step{.now_ns = kNowNs, .horizon_ns = at(pulse - below(4))};
      for (const std::vector<Bytes>& topic : topics) step.ends.push_back(std::ssize(topic));
      step.complete_ns = {at(complete), at(complete)};
      if (pulse == kLast) step.complete_ns = {step.horizon_ns = at(kLast + 1), kNeverNs};
      step.id = pulse + 1;
      turns.push_back({step, makeup});
    }
  }

  int below(int limit) { return static_cast<int>(random() % limit); }

  /// It also repeats some messages of pulses that are still open.
  void produce(size_t lane, int last) {
    for (int& pulse = unsent[lane]; pulse <= last; ++pulse) {
      const Burst burst{at(pulse), {below(520), below(520)}, {events++, events++}};
      topics[lane].push_back(sent[lane].emplace_back(ev44("efu", {burst}, pulse + 2)));
    }
    const int again = last - below(30);
    if (again > std::max(complete, 0)) topics[lane].push_back(sent[lane][again]);
  }

  Played played(uint32_t makeup) const {
    const Instrument described = with_makeups(first, {texts.begin(), texts.begin() + makeup});
    return {without_absent_sources(described), described};
  }

  std::mt19937_64 random;
  Instrument first = test_instrument();
  MakeupTexts texts{
      R"(bank = [{name = "rear", width = 10, height = 10, first_id = 401}])",
      R"(retired_banks = ["left"])",
      R"(bank = [{name = "top", width = 10, height = 10, first_id = 101, source = "right"}])"};
  std::vector<std::vector<Bytes>> topics{test_places().size()};
  std::vector<Turn> turns;
  std::array<std::vector<Bytes>, 2> sent;
  std::array<int, 2> unsent{};
  std::array<int, 2> stalled_until{};
  int complete = 0;
  int32_t events = 0;
};

class Twin {
 public:
  /// Without a seed it never crashes.
  Twin(const Story& story, std::optional<uint64_t> seed) : story_(story) {
    if (seed) random_.emplace(*seed);
    for (uint32_t makeup = 0; makeup <= story.texts.size(); ++makeup)
      played_.push_back(story.played(makeup));
    while (turn_ < story.turns.size()) live();
  }

  /// By source, what each batch tells.
  std::map<std::string, std::vector<std::string>> told;
  std::multiset<int32_t> events;
  int repeats = 0;
  int steps_of_former_banks = 0;

 private:
  bool crashes() { return random_ && (*random_)() % 20 == 0; }

  void live() {
    Cursor cursor = read_cursor(story_.first, saved_);
    const size_t next = std::min(turn_ + (cursor.step ? 1 : 0), story_.turns.size() - 1);
    const uint32_t makeup = story_.turns[next].makeup;
    const auto former = played_[makeup].formerly(cursor.step ? cursor.makeup : std::nullopt);
    const Instrument& instrument = former ? *former : played_[makeup].now;
    steps_of_former_banks += former ? 1 : 0;
    Assembler assembler(instrument, config_, cursor.checkpoint);
    for (size_t lane = 0; lane < story_.topics.size(); ++lane) {
      const Place& place = cursor.checkpoint.places[lane];
      for (int64_t offset = place.first_to_read(); offset < place.next; ++offset)
        assembler.restore(record(lane, offset));
    }
    while (take_turn(instrument, assembler, cursor)) {
      cursor = {.checkpoint = assembler.checkpoint()};
      saved_ = encode(cursor);
      ++turn_;
      if (turn_ == story_.turns.size() || former || story_.turns[turn_].makeup != makeup) return;
    }
  }

  bool take_turn(const Instrument& instrument, Assembler& assembler, Cursor& cursor) {
    const auto& [planned, makeup] = story_.turns[turn_];
    Step step = cursor.step.value_or(planned);
    for (size_t lane = 0; lane < story_.topics.size(); ++lane) {
      for (int64_t offset = cursor.checkpoint.places[lane].next; offset < step.ends[lane]; ++offset)
        assembler.take(record(lane, offset));
    }
    if (!cursor.step) assembler.complete(step);
    const Yield yield = assembler.close(step);
    if (crashes()) return false;
    cursor.step = step;
    cursor.makeup = makeup;
    saved_ = encode(cursor);
    for (SourceIndex source = 1; source < instrument.sources.size(); ++source) {
      const std::string& name = instrument.sources[source].name;
      for (const Batch& batch : batches_for(instrument, source, standings_[name], step, yield)) {
        if (crashes()) return false;
        save(name, batch);
      }
    }
    for (const auto& [origin, order] : yield.orders)
      told["timing"].push_back(fmt::format("{} at {}", order.id, order.at.value_or(Pulse())));
    for (const Incident& incident : yield.incidents) repeats += incident.kind == "repeated" ? 1 : 0;
    return true;
  }

  void save(const std::string& source, const Batch& batch) {
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    EXPECT_TRUE(events::unpack(batch.blocks.span(), pixels, tofs_ns));
    events.insert(tofs_ns.begin(), tofs_ns.end());
    told[source].push_back(fmt::format("{} {} {} {} {} {} {}", batch.pulse, batch.checksum,
                                       batch.late, batch.closed, batch.lost.size(),
                                       batch.readings.size(), batch.omission));
    Standing& standing = standings_[source];
    standing.closed = std::max(standing.closed, batch.closed);
    standing.cursor = batch.cursor.value_or(standing.cursor);
  }

  Record record(size_t lane, int64_t offset) const {
    return {{lane, offset}, 0, story_.topics[lane][offset].span()};
  }

  const Story& story_;
  std::optional<std::mt19937_64> random_;
  Config config_ = test_config(false);
  std::vector<Played> played_;
  Bytes saved_ = encode(Cursor{.checkpoint = {test_places(), {.next_pulse = Pulse{1}}}});
  std::map<std::string, Standing> standings_;
  size_t turn_ = 0;
};

TEST(Twins, CrashesChangeNoCountOrMarkAmidStallsRepeatsOrdersAndChangesOfBanks) {
  int repeats = 0;
  int steps_of_former_banks = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const Story story(seed);
    const Twin crashing(story, seed);
    ASSERT_EQ(crashing.told, Twin(story, std::nullopt).told);
    ASSERT_EQ(crashing.events.size(), story.events);
    ASSERT_EQ(std::ranges::adjacent_find(crashing.events), crashing.events.end());
    repeats += crashing.repeats;
    steps_of_former_banks += crashing.steps_of_former_banks;
  }
  EXPECT_GT(repeats, 1000);
  EXPECT_GT(steps_of_former_banks, 20);
}

}  // namespace
}  // namespace halvard::kafka
