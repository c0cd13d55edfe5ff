#include "system/facility.hpp"

#include "cluster/access/facility_file.hpp"
#include "cluster/facility/gateway_order.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"
#include "formats/commands.hpp"
#include "formats/summary_stream.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/names.hpp"
#include "pipeline/frames/checkpointer.hpp"
#include "pipeline/ingest/ingest.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/root/root.hpp"
#include "pipeline/tree/merger.hpp"
#include "pipeline/tree/node.hpp"
#include "pipeline/worker/worker.hpp"
#include "sdk/source/core.hpp"
#include "storage/archive/archiver.hpp"
#include "storage/log/tail.hpp"

namespace halvard::system {
namespace {

constexpr Pulse kFirstPulse{6'000'000};
constexpr size_t kScale = 10;
constexpr size_t kBanks = 8;
constexpr uint32_t kBankPixels = 65536;
constexpr size_t kBankEventsPerPulse = 40'000'000 / kScale / 60 / kBanks;
constexpr size_t kMonitorEventsPerPulse = 100;

std::string described(size_t number, const std::string& processes) {
  std::string text = fmt::format(
      "[[instrument]]\nname = 'i{}'\npulse_hz = 60\nmoderator_distance = 9\nprocesses = {{ {} }}\n"
      "monitor = [{{ name = 'monitor', flight_path = 8 }}]\n"
      "sensor = [{{ name = 'temperature', unit = 'K' }}]\nhistogram = [{{ name = 'image' }}]\n",
      number, processes.empty() ? "workers = 200, nodes = 40" : processes);
  for (size_t bank = 0; bank < kBanks; ++bank) {
    text += fmt::format(
        "[[instrument.bank]]\nname = 'b{}'\nwidth = 256\nheight = 256\nfirst_id = {}\n{}", bank,
        bank * kBankPixels,
        number + 1 == SimulatedFacility::kInstruments ? "source = 'detector'\n" : "");
  }
  return text;
}

cluster::Facility placed(const SimulatedFacility::Options& options) {
  std::string text =
      fmt::format("[cluster]\ncredentials = 'c'\nhosts = 'h[001-{:03}]'\n", options.hosts);
  for (size_t number = 0; number < SimulatedFacility::kInstruments; ++number) {
    text += described(number, options.processes);
  }
  cluster::Facility facility = cluster::load_facility(toml::parse(text));
  facility.piece_copies = options.piece_copies;
  cluster::keep_places(facility, {});
  return facility;
}

size_t bank_events(double hot_share, bool is_hot) {
  if (hot_share == 0) return kBankEventsPerPulse;
  const auto quiet =
      static_cast<size_t>((1 - hot_share) * kBanks * kBankEventsPerPulse / (kBanks - 1));
  return is_hot ? kBanks * kBankEventsPerPulse - (kBanks - 1) * quiet : quiet;
}

/// With `is_hot`, the source's first bank is the hot one.
Batch draw_pulse(const SourceSpec& source, double hot_share, bool is_hot, std::mt19937_64& random) {
  std::vector<uint32_t> pixels;
  for (const uint32_t bank : source.banks) {
    const size_t events = bank_events(hot_share, is_hot && bank == source.banks.front());
    for (size_t event = 0; event < events; ++event) {
      // So few pixels that the deltas are a tenth of the reference instrument's too.
      pixels.push_back(bank * kBankPixels + random() % (kBankPixels / 32) * 32);
    }
  }
  std::vector<int32_t> tofs(pixels.empty() ? kMonitorEventsPerPulse : pixels.size());
  for (int32_t& tof : tofs) tof = static_cast<int32_t>(random() % 600'000);
  return sorted(event_batch(kFirstPulse, pixels, tofs));
}

}  // namespace

/// A source that sends the same events in every pulse.
class SimulatedFacility::Readout {
 public:
  Readout(Env& env, SimulatedFacility& facility, const SourceSpec& spec)
      : env_(env),
        facility_(facility),
        timing_(spec.kind == SourceKind::kTiming),
        banks_(spec.banks) {
    if (spec.has_events()) {
      const double hot_share = facility.options_.hot_share;
      hot_events_ = events_ = draw_pulse(spec, hot_share, false, facility.world_.random());
      if (hot_share > 0) hot_events_ = draw_pulse(spec, hot_share, true, facility.world_.random());
      facility.events_per_pulse_ +=
          spec.banks.empty() ? kMonitorEventsPerPulse : spec.banks.size() * kBankEventsPerPulse;
    }
    core_ = make_source_core(
        env,
        {.name = spec.name,
         .ingests = ingest_addresses(facility.instrument_),
         .follow_timing = false},
        {.on_ready = [this](const Standing& /*standing*/) { ++facility_.joined_; }});
    wait();
  }

 private:
  void wait() {
    const Instrument& instrument = facility_.instrument_;
    if (!facility_.start_) {
      next_ = env_.after(1ms, [this] { wait(); });
      return;
    }
    if (played_ == 0) core_->send({.closed = kFirstPulse, .jump = true});
    const Instant due =
        *facility_.start_ + instrument.window_period() * (played_ + 1) / instrument.window_pulses;
    next_ = env_.after(due - env_.now(), [this] { play(); });
  }

  void play() {
    const size_t hot_bank = (2 + played_ / facility_.options_.hot_pulses * 3) % kBanks;
    Batch batch = std::ranges::count(banks_, hot_bank) > 0 ? hot_events_ : events_;
    const Pulse pulse = kFirstPulse + played_++;
    if (batch.has_events()) {
      batch.pulse = pulse;
      batch.checksum = checksum_of(batch);
    }
    if (timing_) batch.pulses = {{pulse, env_.wall_ns(), 0.25, 0}};
    batch.closed = pulse + 1;
    core_->send(std::move(batch));
    if (played_ < facility_.options_.pulses) wait();
  }

  Env& env_;
  SimulatedFacility& facility_;
  bool timing_;
  std::vector<uint32_t> banks_;
  Batch events_;
  Batch hot_events_;
  uint64_t played_ = 0;
  std::unique_ptr<SourceCore> core_;
  Pending next_;
};

struct SimulatedFacility::Gateway : Role {
  Gateway(Env& env, SimulatedFacility& facility, const log::Roster& roster, bool watched)
      : log(log::make_client(env, roster)),
        summaries(*log, summary_stream(facility.instrument_),
                  [&env, &facility, watched](const log::Delivery& entry) {
                    const Commit commit =
                        decode<Commit>(decode<SummaryHead>(entry.head).value().commit).value();
                    if (watched && commit.frame) facility.show(*commit.frame, env.wall_ns());
                  }) {}
  Report report() const override { return {}; }

  std::unique_ptr<log::Client> log;
  log::Tail summaries;
};

SimulatedFacility::SimulatedFacility(const Options& options)
    : options_(options),
      plan_(placed(options)),
      instrument_(plan_.instruments[options.seed % kInstruments]),
      processes_(plan_.processes()),
      roster_(plan_.roster()),
      complete_before_(kFirstPulse),
      world_(options.seed) {
  std::erase_if(processes_, [this](const cluster::Process& process) {
    return !process.instrument.empty() && process.instrument != instrument_.name;
  });
  const auto foreign = [this](const auto& item) {
    return !item.first.starts_with(instrument_.name + "/");
  };
  std::erase_if(roster_.layouts, foreign);
  std::erase_if(roster_.keepers, foreign);
  for (auto& [stream, layout] : roster_.layouts) {
    layout.least_piece_bytes /= kScale;
    layout.most_piece_bytes /= kScale;
  }
  roster_.secret = "secret";

  world_.set_latency(800us, 1300us);
  client_.byte_weight = kScale;
  for (const cluster::Process& process : processes_) {
    hosts_[process.host].byte_weight = kScale;
    world_.place(process.address(), hosts_[process.host]);
  }
  logs_.emplace(world_, roster_.logs.size(), roster_.archivers,
                [this](log::Roster& roster) { roster = roster_; });
  for (const cluster::Process& process : processes_) {
    if (process.role == "log") continue;
    world_.add(process.address(), [this, process](Env& env) { return make_role(env, process); });
  }
  for (const SourceSpec& spec : instrument_.sources) {
    world_.place("source-" + spec.name, client_);
    world_.add("source-" + spec.name,
               [this, &spec](Env& env) { return std::make_shared<Readout>(env, *this, spec); });
  }
}

log::Roster SimulatedFacility::roster_on(const std::string& host) const {
  log::Roster roster = roster_;
  for (const cluster::Process& process : processes_) {
    if (process.role == "log" && process.host == host) roster.near.push_back(process.address());
  }
  return roster;
}

std::shared_ptr<Role> SimulatedFacility::make_role(Env& env, const cluster::Process& process) {
  const std::string& role = process.role;
  const log::Roster roster = roster_on(process.host);
  const uint32_t index = process.index;
  if (role == "ingest") return make_ingest(env, instrument_, roster);
  if (role == "root") return std::make_shared<root::Root>(env, instrument_, roster, index);
  if (role == "merger") return std::make_shared<tree::Merger>(env, instrument_, roster, index);
  if (role == "node") return std::make_shared<tree::Node>(env, instrument_, roster, index);
  if (role == "worker") return std::make_shared<worker::Worker>(env, instrument_, roster, index);
  if (role == "gateway")
    return std::make_shared<Gateway>(env, *this, roster,
                                     cluster::is_own_gateway(plan_, instrument_, index));
  if (role != "archiver") return nullptr;
  std::shared_ptr<sim::MemoryFileSystem>& disk = archive_disks_[process.address()];
  disk = disk ? disk->after_power_cut(env.random()) : std::make_shared<sim::MemoryFileSystem>();
  const auto log = std::ranges::find(roster.logs, roster.beside.at(process.address()));
  const archive::LogBeside beside =
      logs_->share_disk(static_cast<size_t>(log - roster.logs.begin()), [&disk] { return disk; });
  return archive::make_archiver(env, {.directory = "archive",
                                      .instruments = {instrument_},
                                      .roster = roster,
                                      .kept_in_log_bytes = uint64_t{4} << 20,
                                      .file_system = disk,
                                      .log_beside = beside,
                                      .checkpoint_of = checkpoint_name,
                                      .keep_checkpointing = keep_checkpointing});
}

bool SimulatedFacility::start() {
  const auto ready = [this] { return joined_ == instrument_.sources.size() && leader_host(); };
  if (!world_.run_until(ready, 20s)) return false;
  Env& env = world_.add_client("operator");
  const auto commands = make_command_client(env, ingest_addresses(instrument_));
  const Pending asking = commands->send({.kind = Command::Kind::kStartRun, .by = "operator"},
                                        [](const CommandReply& /*reply*/) {});
  world_.run_for(2s);
  start_ = world_.now();
  start_ns_ = (start_->time_since_epoch() + sim::World::kWallOffset).count();
  return !asking.waiting();
}

void SimulatedFacility::show(const Frame& frame, int64_t now_ns) {
  const Window& window = frame.window;
  if (!frame.complete || window.end <= kFirstPulse) return;
  const Duration closed =
      instrument_.window_period() * (window.end - kFirstPulse) / instrument_.window_pulses;
  arrivals_.try_emplace(window.begin, Arrival{frame, start_ns_ + closed.count(), now_ns});
  complete_before_ = std::max(complete_before_, window.end);
}

bool SimulatedFacility::finish(Duration limit) {
  return world_.run_until([this] { return complete_before_ >= kFirstPulse + options_.pulses; },
                          limit);
}

size_t SimulatedFacility::miscounted() const {
  return static_cast<size_t>(std::ranges::count_if(arrivals_, [this](const auto& item) {
    const Window& window = item.second.frame.window;
    return item.second.frame.events() != (window.end - window.begin) * events_per_pulse_;
  }));
}

void SimulatedFacility::strike(const std::string& host, Fault fault, Duration length) {
  const auto set = [this, host, fault](bool struck) {
    if (fault == Fault::kCut) return world_.set_cut_off(hosts_.at(host), struck);
    for (const cluster::Process& process : processes_) {
      if (process.host != host) continue;
      if (fault == Fault::kPause) {
        world_.set_paused(process.address(), struck);
      } else {
        struck ? world_.kill(process.address(), true) : world_.restart(process.address());
      }
    }
  };
  set(true);
  world_.after(length, [set] { set(false); });
}

std::vector<Address> SimulatedFacility::processes_on(const std::string& host) const {
  std::vector<Address> addresses;
  for (const cluster::Process& process : processes_) {
    if (process.host == host && process.role != "worker") addresses.push_back(process.address());
  }
  return addresses;
}

std::optional<std::string> SimulatedFacility::leader_host() {
  for (const cluster::Process& process : plan_.processes("root", instrument_.name)) {
    const auto* root = world_.find<Role>(process.address());
    if (root != nullptr && root->report().state == "leader") return process.host;
  }
  return std::nullopt;
}

std::map<std::string, double> SimulatedFacility::metrics(const std::string& role) {
  std::map<std::string, double> sums;
  for (const cluster::Process& process : plan_.processes(role, instrument_.name)) {
    const auto* found = world_.find<Role>(process.address());
    if (found == nullptr) continue;
    Report report = found->report();
    report.parts.push_back({.metrics = report.metrics});
    for (const Report& part : report.parts) {
      for (const auto& [name, value] : part.metrics) sums[name] += value;
    }
  }
  return sums;
}

}  // namespace halvard::system
