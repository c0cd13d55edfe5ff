#include "system/expiry.hpp"

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/catalogue/sweep.hpp"
#include "pipeline/retention/retention.hpp"

namespace halvard::system {
namespace {

constexpr Duration kKeptFor = 6s;
constexpr std::array<const char*, 2> kExporters{"exporter-0", "exporter-1"};

}  // namespace

struct Expiry::Exporter {
  Exporter(Env& own, Expiry& owner)
      : env(own),
        expiry(owner),
        instrument(owner.cluster_.instrument()),
        log(log::make_client(env, owner.cluster_.logs().roster())),
        editor(env, *log, instrument),
        retention(env, *log, owner.cluster_.logs().roster(), instrument,
                  {.keep_events = kKeptFor, .keep_outside_runs = kKeptFor}, hosts,
                  std::bind_front(&Exporter::check, this)),
        sweep(env, *log, instrument, std::bind_front(&Exporter::take, this)) {}

  void take(RunId run, const catalogue::Record& record) {
    retention.take(run, record);
    if (!record.summary || record.exported) return;
    expiry.filed_at_.emplace(run, expiry.cluster_.world().now());
    const auto file = [sources = instrument.sources.size()](catalogue::Record& now, bool /*lost*/) {
      const RunSummary& summary = now.summary.value();
      now.exported = catalogue::Manifest{.landmark = {summary.totals_at.value()},
                                         .checksum = summary.plan.id,
                                         .automatic = true,
                                         .recounted = true};
      for (SourceIndex source = 0; source < sources; ++source) {
        const KnownLate late(summary, now.late, source);
        now.exported->sources[source] = {summary.exposure.tallies_of(source).saved, late.events, 0,
                                         late.reach};
      }
      return true;
    };
    filing[run] = editor.edit(run, file, [](const catalogue::Record& /*saved*/) {});
  }

  std::shared_ptr<void> check(const catalogue::Manifest& file,
                              std::function<void(const std::string&)> done) const {
    const auto run = static_cast<RunId>(file.checksum);
    if (expiry.cluster_.world().now() - expiry.filed_at_.at(run) < kKeptFor)
      expiry.violations_.push_back(fmt::format("run {} was to go before its time", run));
    const bool whole = run % 2 == 1;
    if (whole) expiry.let_go_.insert(run);
    return std::make_shared<Pending>(
        env.after(300ms, std::bind_front(done, whole ? "" : "it is damaged")));
  }

  Env& env;
  Expiry& expiry;
  const Instrument& instrument;
  std::unique_ptr<log::Client> log;
  catalogue::Editor editor;
  /// No simulated host has a facility file, so there is none to ask.
  retention::RuleWatch hosts{env, instrument.name, "",
                             [] { return std::map<Address, std::string>(); }};
  retention::Retention retention;
  catalogue::Sweep sweep;
  std::map<RunId, Pending> filing;
};

Expiry::Expiry(Cluster& cluster) : cluster_(cluster) {
  for (const char* name : kExporters)
    cluster.world().add(name, [this](Env& env) { return std::make_shared<Exporter>(env, *this); });
}

void Expiry::disturb(uint64_t random) {
  const char* const name = kExporters.at(random % kExporters.size());
  cluster_.world().kill(name);
  cluster_.world().set_clocks(name, {.name = random | 1, .wall_error = std::chrono::days(365)});
  cluster_.world().restart(name);
}

PulseRanges Expiry::kept_pulses() const {
  PulseRanges kept;
  const auto add = [&](const std::map<RunId, RunSummary>& runs) {
    for (const auto& [id, run] : runs) {
      if (!has_let_go(id)) add_range(kept, {run.plan.begin, run.plan.end.value_or(Pulse::max())});
    }
  };
  add(cluster_.retired());
  const auto look = [&](const FrameState& state) {
    add(state.runs);
    add_range(kept, {state.complete_before(), Pulse::max()});
    return true;
  };
  std::ignore = cluster_.await_frame_state(look, 1s);
  return kept;
}

std::vector<std::string> Expiry::violations() const {
  std::set<RunId> deleted;
  for (const auto& [archiver, disk] : cluster_.archive_disks()) {
    const auto orders = archive::load_deletions(*disk, "archive", cluster_.instrument().name);
    for (const archive::Deletion& one : orders.all) deleted.insert(one.run);
  }
  std::set<RunId> due{kNoRun};
  for (const auto& [id, run] : cluster_.retired()) {
    if (id % 2 == 1 && run.plan.begin < run.plan.end) due.insert(id);
  }
  std::vector<std::string> all = violations_;
  if (deleted != due)
    all.push_back(fmt::format("runs {} are deleted, and {} were due", fmt::join(deleted, " "),
                              fmt::join(due, " ")));
  return all;
}

}  // namespace halvard::system
