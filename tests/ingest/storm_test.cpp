// Sources, ingests and the log under random faults. HALVARD_SEEDS=FIRST:COUNT runs other seeds.

#include <gmock/gmock.h>

#include <cstdlib>
#include <map>
#include <numeric>
#include <set>
#include <sstream>

#include "compute/events/blocks.hpp"
#include "ingest/rig.hpp"
#include "model/instrument/joining.hpp"
#include "pipeline/ingest/orders/command_client.hpp"

namespace halvard::sim {
namespace {

using Kind = Command::Kind;

constexpr uint64_t kPulses = 400;
constexpr Duration kPeriod = 16667us;
constexpr uint32_t kBadTag = 1U << 30;

/// Pulse IDs jump twice.
uint64_t id_of(uint64_t index) {
  return 100 + index + (index >= 150 ? 1'000'000 : 0) + (index >= 300 ? 3 : 0);
}

/// What the sources were told, which outlives them.
struct Hearsay {
  std::optional<Instant> start;
  std::set<uint32_t> saved;
  std::set<uint32_t> refused;
  uint32_t last_tag = 0;
  uint64_t switches = 0;
  std::set<std::string> finished;
};

/// A source that must lose nothing: it resumes from its cursor. The detector sends each pulse in
/// two parts, the second of them late, and now and then a batch that must be refused.
class Steady {
 public:
  Steady(Env& env, const Instrument& instrument, std::string name, Hearsay& hearsay)
      : env_(env), name_(std::move(name)), hearsay_(hearsay) {
    core_ = make_source_core(env, {name_, ingest_addresses(instrument)},
                             {[this](const Standing& standing) {
                                next_ = decode<uint64_t>(standing.cursor).value_or(0);
                                if (name_ == "left" && !hearsay_.start) hearsay_.start = env_.now();
                                tick();
                              },
                              [this](const Outcome& outcome) { check(outcome); },
                              [](const std::string& reason) { FAIL() << reason; }});
  }

 private:
  void tick() {
    timer_ = env_.after(kPeriod / 2, [this] { tick(); });
    if (next_ == 2 * kPulses && good_.empty()) hearsay_.finished.insert(name_);
    for (; hearsay_.start && next_ < 2 * kPulses &&
           *hearsay_.start + kPeriod * (next_ / 2) <= env_.now();
         ++next_) {
      if (name_ == "left" && next_ > 8 && env_.random() % 8 == 0) {
        good_[core_->send(tagged_batch(id_of(0), kBadTag))] = false;
      }
      Batch batch = name_ == "left" ? part(next_) : declaration(next_);
      batch.cursor = encode(next_ + 1);
      good_[core_->send(std::move(batch))] = true;
    }
  }

  static Batch part(uint64_t step) {
    const uint64_t index = step / 2;
    Batch batch = step % 2 == 0 || index == 0
                      ? tagged_batch(id_of(index), step, 1 + step % 600)
                      : tagged_batch(id_of(index - 1), step, 1 + step % 600, id_of(index));
    batch.jump = true;
    return batch;
  }

  static Batch declaration(uint64_t step) {
    const Pulse pulse{id_of(step / 2)};
    if (step % 2 == 1) return {.closed = pulse + 1};
    return {.pulses = {{pulse, 0, 0.1, static_cast<uint32_t>(step % 7)}}, .jump = true};
  }

  void check(const Outcome& outcome) {
    EXPECT_EQ(outcome.fate, good_.at(outcome.number) ? Outcome::kSaved : Outcome::kRefused)
        << name_ << ": " << outcome.reason;
    good_.erase(outcome.number);
    hearsay_.switches = std::max(hearsay_.switches, core_->switches());
  }

  Env& env_;
  std::string name_;
  Hearsay& hearsay_;
  std::unique_ptr<SourceCore> core_;
  std::map<uint64_t, bool> good_;
  uint64_t next_ = 0;
  Pending timer_;
};

/// A source that keeps joining, sending a little, and signing off or being closed.
class Visitor {
 public:
  Visitor(Env& env, const Instrument& instrument, Hearsay& hearsay)
      : env_(env), instrument_(instrument), hearsay_(hearsay) {
    visit();
  }

 private:
  void visit() {
    tags_.clear();
    core_ = make_source_core(env_, {"right", ingest_addresses(instrument_)},
                             {[this](const Standing& standing) { send(standing.closed.value); },
                              [this](const Outcome& outcome) { note(outcome); },
                              [this](const std::string&) { come_back(); }});
  }

  void send(uint64_t pulse) {
    for (uint64_t step = 0; step < 4; ++step) {
      const uint32_t tag = ++hearsay_.last_tag;
      tags_[core_->send(tagged_batch(pulse + env_.random() % 9, tag, 1, pulse + step))] = tag;
    }
    timer_ = env_.after(Duration(env_.random() % 300'000'000),
                        [this] { core_->send({.sign_off = true}); });
  }

  void note(const Outcome& outcome) {
    if (!tags_.contains(outcome.number)) return come_back();
    if (outcome.fate == Outcome::kSaved) hearsay_.saved.insert(tags_[outcome.number]);
    if (outcome.fate == Outcome::kRefused) hearsay_.refused.insert(tags_[outcome.number]);
  }

  void come_back() {
    if (hearsay_.finished.contains("timing")) {
      timer_.cancel();
      hearsay_.finished.insert("right");
    } else {
      timer_ = env_.after(Duration(env_.random() % 200'000'000), [this] { visit(); });
    }
  }

  Env& env_;
  const Instrument& instrument_;
  Hearsay& hearsay_;
  std::unique_ptr<SourceCore> core_;
  std::map<uint64_t, uint32_t> tags_;
  Pending timer_;
};

std::vector<uint32_t> tags_in(const std::vector<Seen>& stream) {
  std::vector<uint32_t> tags;
  for (const Seen& seen : stream) {
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs;
    EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs));
    EXPECT_EQ(pixels.size(), seen.record.events);
    if (!pixels.empty()) tags.push_back(pixels[0]);
  }
  return tags;
}

/// Nothing may come for a window that a reader would already take as closed, and in the end every
/// window that the source has to do with must be closed.
void check_closing(const std::vector<Seen>& stream, SourceIndex source,
                   const std::vector<Window>& windows) {
  const auto closes = [&](const Record& record, const Window& window) {
    return record.closed >= window.end || record.signed_off >= window.joins[source];
  };
  Record before;
  for (size_t offset = 0; offset < stream.size(); before = stream[offset++].record) {
    const Record& record = stream[offset].record;
    EXPECT_GE(record.closed, before.closed);
    EXPECT_GE(record.signed_off, before.signed_off);
    const auto window = std::ranges::upper_bound(windows, record.pulse, {}, &Window::end);
    if (record.events > 0 && window != windows.end()) {
      EXPECT_FALSE(closes(before, *window)) << "entry " << offset;
    }
    EXPECT_EQ(record.barrier.has_value(), record.closed.value / 60 > before.closed.value / 60);
    for (size_t early = 0; record.barrier && early < record.barrier->resume_at.value; ++early) {
      EXPECT_LT(stream[early].record.pulse, record.barrier->cut);
    }
  }
  for (const Window& window : std::span(windows).first(windows.size() - 1)) {
    EXPECT_TRUE(closes(before, window)) << "window " << window.begin.value;
  }
}

class Storm {
 public:
  explicit Storm(uint64_t seed) : rig_(seed, 2 + seed % 2), world_(rig_.world) {
    for (const char* name : {"left", "timing"}) {
      world_.add(name, [this, name](Env& env) {
        return std::make_shared<Steady>(env, rig_.instrument, name, hearsay_);
      });
    }
    world_.add("right", [this](Env& env) {
      return std::make_shared<Visitor>(env, rig_.instrument, hearsay_);
    });
    commands_ = make_command_client(world_.add_client("operator"), rig_.ingests);
  }

  void run() {
    for (int step = 0; step < 40; ++step) {
      world_.run_for(world_.between(0ms, 300ms));
      strike();
      order();
    }
    world_.heal();
    world_.set_etcd_up(true);
    ASSERT_TRUE(world_.run_until([&] { return hearsay_.finished.size() == 3; }, 15s))
        << testing::PrintToString(hearsay_.finished);
    world_.run_for(9s);
    check_events();
    check_windows();
    check_commands();
    for (const char* name : {"left", "right"}) {
      check_closing(rig_.stream(name), *rig_.instrument.find_source(name), rig_.windows());
    }
  }

  uint64_t switches() const { return hearsay_.switches; }

 private:
  void strike() {
    std::vector<Address> all = {"left", "timing", "right", rig_.logs.address(world_.below(3))};
    for (int weight = 0; weight < 2; ++weight) {
      all.insert(all.end(), rig_.ingests.begin(), rig_.ingests.end());
    }
    const Address victim = all[world_.below(all.size())];
    const Address other = world_.below(2) == 0 ? "*" : all[world_.below(all.size())];
    const Duration length = world_.between(1ms, world_.below(4) == 0 ? 1500ms : 150ms);
    const uint64_t fault = world_.below(7);
    if (fault < 2) world_.kill(victim, fault == 0);
    if (fault == 2) world_.set_paused(victim, true);
    if (fault == 3) world_.cut(victim, other);
    if (fault == 4) world_.cut(other, victim);
    if (fault == 5) world_.reset_links(victim);
    if (fault == 6) world_.set_etcd_up(world_.below(3) != 0);
    world_.after(length, [this, victim, other] {
      world_.restart(victim);
      world_.set_paused(victim, false);
      world_.mend(victim, other);
      world_.mend(other, victim);
      world_.set_etcd_up(true);
    });
  }

  void order() {
    constexpr std::array kKinds{Kind::kStartRun, Kind::kStopRun, Kind::kSetVetoMask,
                                Kind::kSetHistogram, Kind::kCloseSource};
    Command command{.kind = kKinds[world_.below(kKinds.size())],
                    .name = "right",
                    .preset = {.seconds = world_.below(2) * 0.3},
                    .histogram = {.name = "extra",
                                  .axis = Axis{.high = 16000,
                                               .bins = static_cast<uint32_t>(1 + pending_.size())}},
                    .veto_mask = static_cast<uint32_t>(world_.below(8))};
    if (command.kind == Kind::kStartRun) command.name = std::to_string(pending_.size());
    if (command.kind != Kind::kCloseSource && world_.below(3) == 0) {
      command.at = Pulse{id_of(world_.below(kPulses))};
    }
    pending_.push_back(commands_->send(
        command, [this, command](CommandReply reply) { answers_.emplace_back(command, reply); }));
  }

  void check_events() const {
    std::vector<uint32_t> expected(2 * kPulses);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(tags_in(rig_.stream("left")), expected);

    const std::vector<uint32_t> tags = tags_in(rig_.stream("right"));
    const std::multiset<uint32_t> logged(tags.begin(), tags.end());
    for (const uint32_t tag : logged) EXPECT_EQ(logged.count(tag), 1);
    for (const uint32_t tag : hearsay_.saved) EXPECT_TRUE(logged.contains(tag));
    for (const uint32_t tag : hearsay_.refused) EXPECT_FALSE(logged.contains(tag));
  }

  void check_windows() const {
    Pulse end;
    uint64_t index = 0;
    for (const Window& window : rig_.windows()) {
      EXPECT_EQ(window.begin, std::exchange(end, window.end));
      EXPECT_LT(window.begin, window.end);
      const auto& settings = rig_.stream("timing").at(window.settings_at.value).record.settings;
      EXPECT_EQ(settings.value().version, window.settings_version);
      if (window.pulses.empty()) continue;
      EXPECT_EQ(window.pulses.size(), window.end - window.begin);
      EXPECT_EQ(window.begin.value / 6, (window.end.value - 1) / 6);
      for (const PulseInfo& info : window.pulses) {
        EXPECT_EQ(info.pulse.value, id_of(index++));
        EXPECT_EQ(info.vetoed, (info.veto_bits & settings->veto_mask) != 0);
      }
    }
    EXPECT_GT(index + 6, kPulses);
  }

  void check_commands() const {
    std::map<RunId, RunPlan> plans;
    for (const Seen& seen : rig_.stream("timing")) {
      for (const RunPlan& plan : seen.record.runs) plans[plan.id] = plan;
    }
    std::map<std::string, RunId> by_title;
    for (const auto& [id, plan] : plans) EXPECT_TRUE(by_title.emplace(plan.title, id).second);
    const std::vector<Window> windows = rig_.windows();
    for (const Window& window : windows) {
      RunId run = kNoRun;
      for (const auto& [id, plan] : plans) {
        if (plan.begin < window.end && window.begin < plan.end.value_or(Pulse::max()) &&
            plan.end != plan.begin) {
          run = id;
        }
      }
      EXPECT_EQ(window.run, run) << window.begin.value;
    }
    EXPECT_EQ(answers_.size(), pending_.size());
    for (const auto& [command, reply] : answers_) {
      if (command.kind == Kind::kStartRun && !reply.in_doubt) {
        EXPECT_EQ(by_title[command.name], reply.run);
      }
      if (!reply.error.empty() || reply.at >= windows.back().end) continue;
      if (command.kind == Kind::kStopRun) {
        EXPECT_LE(plans[reply.run].end.value(), reply.at);
      } else if (command.kind == Kind::kSetVetoMask || command.kind == Kind::kSetHistogram) {
        const auto window = std::ranges::find(windows, reply.at, &Window::begin);
        ASSERT_NE(window, windows.end());
        EXPECT_GT(window->settings_version,
                  window == windows.begin() ? 1 : window[-1].settings_version);
      }
    }
  }

  Hearsay hearsay_;
  IngestRig rig_;
  World& world_;
  std::unique_ptr<CommandClient> commands_;
  std::vector<Pending> pending_;
  std::vector<std::pair<Command, CommandReply>> answers_;
};

TEST(Storm, NothingIsLostOrDoubled) {
  uint64_t first = 0;
  uint64_t count = 40;
  if (const char* text = std::getenv("HALVARD_SEEDS")) {
    char colon = 0;
    std::istringstream(text) >> first >> colon >> count;
  }
  for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Storm storm(seed);
    storm.run();
    EXPECT_GT(storm.switches(), 0);
  }
}

}  // namespace
}  // namespace halvard::sim
