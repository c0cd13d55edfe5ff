#include "system/judge.hpp"

#include <set>

#include "compute/fold/totals.hpp"

namespace halvard::system {
namespace {

/// By histogram, its non-zero bins.
using Bins = std::map<HistogramId, std::map<uint32_t, uint64_t>>;

void add_decoded(Bins& bins, const CommitBody& body) {
  for (const Counts& counts : body.counts) {
    Totals totals;
    if (!totals.add(counts)) throw std::runtime_error("malformed counts in a commit");
    for (const HistogramCounts& histogram : counts.histograms) {
      std::vector<uint64_t> values(histogram.size);
      totals.read(histogram.id, 0, values);
      for (uint32_t bin = 0; bin < values.size(); ++bin) {
        if (values[bin] > 0) bins[histogram.id][bin] += values[bin];
      }
    }
  }
}

/// The simulated instrument's histograms are an image, or times of flight from 0 in whole
/// microseconds.
void add_event(Bins& bins, const HistogramSpec& spec, const Event& event) {
  if (!spec.axis) {
    ++bins[spec.id][event.pixel > 100 ? event.pixel - 101 + 64 : event.pixel - 1];
    return;
  }
  const auto width_ns = static_cast<uint32_t>(spec.axis->high) * 1000 / spec.axis->bins;
  const uint32_t bin = static_cast<uint32_t>(event.tof_ns) / width_ns;
  if (bin < spec.axis->bins) ++bins[spec.id][bin];
}

/// The simulated instrument's two banks and its monitor.
constexpr std::array<SourceIndex, 3> kEventSources = {1, 2, 3};
constexpr uint64_t kPulseHz = 60;

struct Expected {
  Tallies tallies;
  /// Those that a preset of counts goes by.
  uint64_t detector_counts = 0;
  Bins bins;
  std::vector<Reading> readings;
};

void add_pulse(Expected& expected, const PulseTruth& truth, const Settings& settings,
               const std::set<SourceIndex>& not_live) {
  std::ranges::copy(truth.readings, std::back_inserter(expected.readings));
  for (const auto& [source, events] : truth.events) {
    for (const Event& event : events) {
      const auto covers = [&](PixelRange ids) {
        return ids.first <= event.pixel && event.pixel <= ids.last;
      };
      ++expected.tallies.saved;
      if (truth.vetoed) {
        ++expected.tallies.vetoed;
      } else if (!truth.declared) {
        ++expected.tallies.undeclared;
      } else if (not_live.contains(source)) {
        ++expected.tallies.not_live;
      } else if (event.pixel % 100 == 65) {
        ++expected.tallies.unknown;
      } else if (std::ranges::any_of(settings.mask, covers)) {
        ++expected.tallies.masked;
      } else if (event.pixel != 0) {
        ++expected.detector_counts;
        for (const HistogramSpec& spec : settings.histograms) add_event(expected.bins, spec, event);
      }
    }
  }
}

class Judge {
 public:
  explicit Judge(const Script& script) : script_(script) {}

  void see(const Seen& seen) {
    const Commit& commit = seen.commit;
    if (commit.settings) settings_[commit.settings->version] = *commit.settings;
    if (commit.frame) see_frame(*commit.frame, seen);
    if (commit.finished) see_totals(*commit.finished, seen.body);
    if (commit.retired) {
      expect(commit.retired->audit == Audit::kEqual, "the workers' totals differ from the root's");
      retired_.insert(commit.retired->plan.id);
    }
  }

  void close(const std::vector<Order>& orders) {
    Pulse next;
    for (const auto& [begin, shown] : windows_) {
      expect(begin == next && shown.frame.complete, fmt::format("window {} is incomplete", next));
      next = shown.frame.window.end;
    }
    expect(next > script_.pulses.rbegin()->first, fmt::format("no frames from {} on", next));
    for (const Order& order : orders) {
      if (order.command.kind == Command::Kind::kStopRun)
        stops_[order.reply.run].insert(order.reply.at);
    }
    for (const Order& order : orders) check_order(order);
  }

  std::vector<std::string> violations;

 private:
  struct Shown {
    Frame frame;
    Bins bins;
  };

  void expect(bool holds, const std::string& otherwise) {
    if (!holds) violations.push_back(otherwise);
  }

  template <class Visit>
  void each_pulse(Pulse begin, Pulse end, Visit visit) const {
    for (auto at = script_.pulses.lower_bound(begin); at != script_.pulses.end() && at->first < end;
         ++at) {
      visit(at->first, at->second);
    }
  }

  void see_frame(const Frame& frame, const Seen& seen) {
    const Window& window = frame.window;
    const std::string name = fmt::format("frame {} of window {}", frame.seq, window.begin);
    expect(std::exchange(seq_, frame.seq) < frame.seq, name + " is out of sequence");
    expect(frame.complete == frame.missing.empty(), name + " names the wrong missing parts");
    expect(std::exchange(run_events_[window.run], frame.run_events) <= frame.run_events,
           name + " takes its run backward");
    Shown& shown = windows_[window.begin];
    expect(!shown.frame.complete, name + " follows a complete one");
    expect(shown.frame.events() <= frame.events(), name + " goes backward");
    const bool leading = id_of(window.begin) == 0 && frame.events() == 0;
    expect(!seen.commit.hidden || leading || (frame.complete && shown.frame.seq == 0),
           name + " is hidden, though its window has other frames");
    shown.frame = frame;
    add_decoded(shown.bins, seen.body);
    if (seen.commit.provisional) return;

    if (frame.complete) see_liveness(frame, name);
    Expected expected;
    each_pulse(window.begin, window.end, [&](Pulse pulse, const PulseTruth& truth) {
      add_pulse(expected, truth, settings_[window.settings_version], not_live_[pulse]);
    });
    expect(frame.events() <= expected.tallies.saved, name + " has too many events");
    if (!frame.complete) return;
    Tallies tallies;
    for (const Tallies& source : frame.tallies) tallies += source;
    expect(tallies == expected.tallies, name + " is complete with the wrong tallies");
    expect(shown.bins == expected.bins, name + " is complete with the wrong bins");
    expect(frame.readings == expected.readings, name + " has the wrong readings");
    std::vector<Reading> in_force;
    each_pulse({}, window.begin, [&](Pulse /*pulse*/, const PulseTruth& truth) {
      if (!truth.readings.empty()) in_force = truth.readings;
    });
    // A reading loses its value if and only if an order has closed its source since.
    for (const auto& [pulses, certain] : script_.dismissals) {
      if (in_force.empty() || in_force[0].pulse >= pulses.begin || window.begin < pulses.begin)
        continue;
      const bool shown_so = !frame.in_force.empty() && !frame.in_force[0].valid;
      if (shown_so || (certain && window.begin >= pulses.end)) in_force[0].valid = false;
    }
    expect(frame.in_force == in_force, name + " has the wrong reading in force");
  }

  /// A source that is said to be live must have sent all its events. One that is not needs a cause.
  void see_liveness(const Frame& frame, const std::string& name) {
    const Window& window = frame.window;
    each_pulse(window.begin, window.end, [&](Pulse pulse, const PulseTruth& truth) {
      expect(truth.declared == (std::ranges::count(window.pulses, pulse, &PulseInfo::pulse) == 1),
             name + " has the wrong pulses");
      for (const SourceIndex source : kEventSources) {
        const auto gaps = frame.gaps.find(source);
        const bool live = source < frame.tallies.size() &&
                          (gaps == frame.gaps.end() || !contains(gaps->second.not_live, pulse));
        if (!live) not_live_[pulse].insert(source);
        expect(truth.lost.contains(source) ? !live : live || truth.away.contains(source),
               fmt::format("{} is wrong on whether source {} was live at {}", name, source, pulse));
      }
    });
    if (window.skipped > 0) {
      const auto next = std::find_if(script_.pulses.lower_bound(window.end), script_.pulses.end(),
                                     [](const auto& item) { return item.second.declared; });
      expect(next != script_.pulses.end() && next->first - last_declared_ - 1 < kPulseHz &&
                 window.run != kNoRun &&
                 window.skipped == window.end - std::max(window.run_begin, last_declared_ + 1),
             name + " has the wrong length");
      last_declared_ = window.end - 1;
    }
    for (const PulseInfo& info : window.pulses) {
      const uint64_t skipped = info.pulse - std::exchange(last_declared_, info.pulse) - 1;
      // After the timing system has signed off, no skipped ID counts as time.
      const bool left = script_.pulses.at(info.pulse).away.contains(kTimingSource);
      const uint64_t own =
          window.run == kNoRun ? skipped : std::min(skipped, info.pulse - window.run_begin);
      expect(info.skipped == (skipped < kPulseHz ? own : 0) || (left && info.skipped == 0),
             name + " has the wrong length");
    }
  }

  void check_exposure(const Exposure& exposure, Pulse begin, Pulse end, const std::string& name) {
    for (const SourceIndex source : kEventSources) {
      uint64_t pulses = 0;
      double charge_uah = 0;
      each_pulse(begin, end, [&](Pulse pulse, const PulseTruth& truth) {
        if (!truth.declared || not_live_[pulse].contains(source)) return;
        ++pulses;
        charge_uah += truth.vetoed ? 0 : 0.25;
      });
      expect(exposure.of(source).pulses == pulses && exposure.of(source).charge_uah == charge_uah,
             fmt::format("{} has the wrong live pulses or charge for source {}", name, source));
    }
  }

  const Window* window_of(Pulse pulse) const {
    const auto after = windows_.upper_bound(pulse);
    if (after == windows_.begin() || std::prev(after)->second.frame.window.end <= pulse) {
      return nullptr;
    }
    return &std::prev(after)->second.frame.window;
  }

  void see_totals(const RunSummary& run, const CommitBody& body) {
    const std::string name = fmt::format("run {}", run.plan.id);
    expect(finished_.emplace(run.plan.id, run).second, name + " finished twice");
    Expected expected;
    uint64_t good_pulses = 0;
    each_pulse(run.plan.begin, run.plan.end.value(), [&](Pulse pulse, const PulseTruth& truth) {
      const Window* window = window_of(pulse);
      if (window == nullptr || window->run != run.plan.id) {
        return expect(false, name + " finished without one of its pulses");
      }
      Settings settings = settings_[window->settings_version];
      for (const HistogramSpan& span : run.histograms) {
        if (span.backfilled && pulse < span.end &&
            std::ranges::count(settings.histograms, span.spec) == 0) {
          settings.histograms.push_back(span.spec);
        }
      }
      add_pulse(expected, truth, settings, not_live_[pulse]);
      good_pulses += truth.vetoed || !truth.declared ? 0 : 1;
    });
    check_preset(run, expected.detector_counts);
    check_exposure(run.exposure, run.plan.begin, run.plan.end.value(), name);
    Bins bins;
    add_decoded(bins, body);
    expect(bins == expected.bins, name + " has the wrong bins");
    expect(body.counts.at(0).tallies == expected.tallies, name + " has the wrong tallies");
    expect(run_events_[run.plan.id] == expected.tallies.saved, name + " showed the wrong total");
    expect(run.exposure.charge_uah == 0.25 * static_cast<double>(good_pulses),
           name + " has the wrong charge");
    for (const HistogramSpan& span : run.histograms) {
      Expected covered;
      each_pulse(span.begin, span.end, [&](Pulse /*pulse*/, const PulseTruth& truth) {
        add_pulse(covered, truth, {}, {});
      });
      uint64_t saved = 0;
      for (const Tallies& source : span.exposure.tallies) saved += source.saved;
      expect(saved == covered.tallies.saved, name + " normalises a histogram wrongly");
      check_exposure(span.exposure, span.begin, span.end, "a histogram of " + name);
    }
  }

  /// The storms give a run one preset at most. One of counts may be overshot, and one of seconds
  /// only by the IDs that were skipped before its last pulse.
  void check_preset(const RunSummary& run, uint64_t counts) {
    const Preset& preset = run.plan.preset;
    uint64_t periods = 0;
    uint64_t before_last = 0;
    each_pulse(run.plan.begin, run.plan.end.value(), [&](Pulse pulse, const PulseTruth& truth) {
      const Window* window = window_of(pulse);
      if (!truth.declared || window == nullptr) return;
      before_last = periods;
      periods += 1 + window->pulses.at(pulse - window->begin).skipped;
    });
    const Window* last = run.plan.end > run.plan.begin ? window_of(*run.plan.end - 1) : nullptr;
    expect(run.exposure.periods() == periods + (last != nullptr ? last->skipped : 0),
           fmt::format("run {} has the wrong length", run.plan.id));
    const auto wanted = static_cast<uint64_t>(preset.seconds * kPulseHz);
    const bool reached = (wanted > 0 && periods >= wanted) ||
                         (preset.charge_uah > 0 && run.exposure.charge_uah == preset.charge_uah) ||
                         (preset.counts > 0 && counts >= preset.counts);
    const bool passed = (wanted > 0 && before_last >= wanted) ||
                        (preset.charge_uah > 0 && run.exposure.charge_uah > preset.charge_uah);
    expect(!passed && (reached || run.plan.stopped_by != "preset"),
           fmt::format("run {} missed its preset", run.plan.id));
  }

  void check_order(const Order& order) {
    const auto& [command, reply] = order;
    if (command.kind == Command::Kind::kCloseSource) return;
    if (command.kind == Command::Kind::kStartRun) {
      const RunPlan& plan = finished_[reply.run].plan;
      const bool cancelled =
          plan.begin < reply.at && plan.end == plan.begin && stops_[reply.run].contains(plan.begin);
      bool waited = !command.at && reply.at < plan.begin;
      each_pulse(reply.at, plan.begin, [&](Pulse /*pulse*/, const PulseTruth& truth) {
        waited = waited && !truth.declared;
      });
      expect(retired_.contains(reply.run) && (plan.begin == reply.at || waited || cancelled),
             fmt::format("run {} did not start at {} and finish", reply.run, reply.at));
    } else if (command.kind == Command::Kind::kStopRun) {
      const RunPlan& plan = finished_[reply.run].plan;
      const bool brought_forward =
          command.at && plan.end && *plan.end < reply.at &&
          (plan.stopped_by == "preset" || stops_[reply.run].contains(*plan.end));
      expect(plan.end == reply.at || brought_forward,
             fmt::format("run {} did not stop at {}", reply.run, reply.at));
    } else if (const Window* window = window_of(reply.at)) {
      expect(window->begin == reply.at,
             fmt::format("no window begins at the order at {}", reply.at));
      if (!command.backfill || window->run == kNoRun || window->run_begin == reply.at) return;
      for (const HistogramSpan& span : finished_[window->run].histograms) {
        expect(span.spec.id != reply.histogram || span.begin == window->run_begin,
               fmt::format("histogram {} was not backfilled", reply.histogram));
      }
    }
  }

  const Script& script_;
  uint64_t seq_ = 0;
  std::map<uint64_t, Settings> settings_;
  std::map<Pulse, Shown> windows_;
  std::map<RunId, uint64_t> run_events_;
  std::map<RunId, RunSummary> finished_;
  std::set<RunId> retired_;
  /// As complete frames have said, and `see_liveness` has checked.
  std::map<Pulse, std::set<SourceIndex>> not_live_;
  Pulse last_declared_;
  std::map<RunId, std::set<Pulse>> stops_;
};

}  // namespace

std::vector<std::string> judge(const Script& script, const std::vector<Order>& orders,
                               const std::vector<Seen>& stream) {
  Judge judge(script);
  for (const Seen& seen : stream) judge.see(seen);
  judge.close(orders);
  return judge.violations;
}

}  // namespace halvard::system
