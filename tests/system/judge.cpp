#include "system/judge.hpp"

#include <set>

#include "fold/totals.hpp"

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

struct Expected {
  Tallies tallies;
  Bins bins;
  std::vector<Reading> readings;
};

void add_pulse(Expected& expected, const PulseTruth& truth, const Settings& settings) {
  std::ranges::copy(truth.readings, std::back_inserter(expected.readings));
  for (const auto& [source, events] : truth.events) {
    for (const Event& event : events) {
      const auto covers = [&](PixelRange ids) {
        return ids.first <= event.pixel && event.pixel <= ids.last;
      };
      ++expected.tallies.saved;
      if (truth.vetoed) {
        ++expected.tallies.vetoed;
      } else if (event.pixel % 100 == 65) {
        ++expected.tallies.unknown;
      } else if (std::ranges::any_of(settings.mask, covers)) {
        ++expected.tallies.masked;
      } else if (event.pixel != 0) {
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
    shown.frame = frame;
    add_decoded(shown.bins, seen.body);
    if (seen.commit.provisional) return;

    Expected expected;
    each_pulse(window.begin, window.end, [&](Pulse /*pulse*/, const PulseTruth& truth) {
      add_pulse(expected, truth, settings_[window.settings_version]);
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
    expect(frame.in_force == in_force, name + " has the wrong reading in force");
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
    check_preset(run);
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
      add_pulse(expected, truth, settings);
      good_pulses += truth.vetoed ? 0 : 1;
    });
    Bins bins;
    add_decoded(bins, body);
    expect(bins == expected.bins, name + " has the wrong bins");
    expect(body.counts.at(0).tallies == expected.tallies, name + " has the wrong tallies");
    expect(run_events_[run.plan.id] == expected.tallies.saved, name + " showed the wrong total");
    expect(run.exposure.charge_uah == 0.25 * static_cast<double>(good_pulses),
           name + " has the wrong charge");
    for (const HistogramSpan& span : run.histograms) {
      Expected covered;
      each_pulse(span.begin, span.end,
                 [&](Pulse /*pulse*/, const PulseTruth& truth) { add_pulse(covered, truth, {}); });
      uint64_t saved = 0;
      for (const Tallies& source : span.exposure.tallies) saved += source.saved;
      expect(saved == covered.tallies.saved, name + " normalises a histogram wrongly");
    }
  }

  /// The storms give a run one preset at most. One of counts may be overshot, and the others not.
  void check_preset(const RunSummary& run) {
    const Preset& preset = run.plan.preset;
    const double seconds = static_cast<double>(run.exposure.pulses) / 60;
    uint64_t counts = 0;
    each_pulse(run.plan.begin, run.plan.end.value(), [&](Pulse /*pulse*/, const PulseTruth& truth) {
      for (const auto& [source, events] : truth.events) {
        counts += truth.vetoed ? 0 : events.size() - std::ranges::count(events, 0U, &Event::pixel);
      }
    });
    const bool reached = (preset.seconds > 0 && seconds == preset.seconds) ||
                         (preset.charge_uah > 0 && run.exposure.charge_uah == preset.charge_uah) ||
                         (preset.counts > 0 && counts >= preset.counts);
    const bool passed = (preset.seconds > 0 && seconds > preset.seconds) ||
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
      expect(retired_.contains(reply.run) && (plan.begin == reply.at || cancelled),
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
