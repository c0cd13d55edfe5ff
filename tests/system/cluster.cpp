#include "system/cluster.hpp"

#include "formats/summary_stream.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/names.hpp"
#include "model/shares/stripe_names.hpp"
#include "pipeline/frames/checkpointer.hpp"
#include "pipeline/frames/early_frames.hpp"
#include "pipeline/ingest/ingest.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/reduction/service.hpp"
#include "pipeline/tree/merger.hpp"
#include "pipeline/tree/node.hpp"
#include "pipeline/worker/worker.hpp"
#include "storage/archive/archiver.hpp"
#include "storage/log/tail.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::system {
namespace {

Instrument adjusted(Instrument instrument, const Cluster::Adjust& adjust) {
  if (adjust) adjust(instrument);
  return instrument;
}

/// Every batch of events that has a few blocks goes as pieces.
void plan(log::Roster& roster, const Instrument& instrument, uint32_t copies) {
  roster.secret = "secret";
  pieces::plan_stripes(roster, instrument, {}, 0, {}, copies);
  std::vector<std::string> streams = archive::streams_of(instrument);
  for (auto& [stream, layout] : roster.layouts) {
    layout.least_piece_bytes = 64;
    layout.most_piece_bytes = 256;
    for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
      streams.push_back(pieces::stripe_stream(stream, stripe));
    }
  }
  std::vector<Address> order = roster.archivers;
  for (const std::string& stream : streams) {
    roster.keepers[stream] = order;
    std::swap(order[1], order[2]);
  }
}

}  // namespace

void keep_small_batches_inline(log::Roster& roster) {
  for (auto& [stream, layout] : roster.layouts) layout.least_piece_bytes = 4096;
}

/// What a gateway does, as far as the promises go. The first goes by the frame stream alone, and
/// the second takes bins early too.
struct Cluster::Viewer {
  Viewer(Env& env, Cluster& cluster)
      : log(log::make_client(env, cluster.logs_.roster())),
        blobs(blobs::make_client(env, cluster.logs_.roster())),
        follower(env, *log, *blobs, cluster.known_to(env),
                 {.on_commit =
                      [this, &cluster](const Commit& commit, const CommitBody& body) {
                        cluster.show(follower.frame_state().next, commit);
                        cluster.show_bins(follower.frame_state().next, body);
                        if (early) early->advance_soon();
                      },
                  .on_restored = [&env, &cluster] { ++cluster.restores_[env.address()]; }}),
        summaries(*log, summary_stream(cluster.instrument_),
                  [&cluster](const log::Delivery& entry) { cluster.show_summary(entry); }) {
    if (env.address() != "gateway-0") early.emplace(env, *log, cluster.instrument_, follower);
  }

  std::unique_ptr<log::Client> log;
  std::unique_ptr<blobs::Client> blobs;
  Follower follower;
  log::Tail summaries;
  std::optional<EarlyFrames> early;
};

Cluster::Cluster(uint64_t seed, size_t pulse_count, const Adjust& adjust, size_t max_held,
                 size_t part_bytes, const Plan& replan, bool apart, uint32_t copies)
    : random_(seed),
      instrument_(adjusted(make_instrument(random_), adjust)),
      script_(make_script(instrument_, random_, pulse_count)),
      receipts_(instrument_.sources.size()),
      world_(seed),
      logs_(world_, 3 + random_() % 2, {"archiver-0", "archiver-1", "archiver-2"},
            [&](log::Roster& roster) {
              plan(roster, instrument_, copies);
              if (replan) replan(roster);
            }),
      operator_(world_.add_client("operator")),
      commands_(make_command_client(operator_, ingest_addresses(instrument_))) {
  // Otherwise each node is alone on its machine, and fetches every piece.
  const bool one_machine = !apart && seed % 5 < 3;
  if (!one_machine) world_.set_shelf_bytes(0);
  processes_["log"] = logs_.roster().logs;
  for (const Address& address : processes_["ingest"] = ingest_addresses(instrument_)) {
    world_.add(address, [this](Env& env) {
      return std::shared_ptr<Role>(
          make_ingest(env, known_to(env), logs_.roster(), {}, on_outgrown));
    });
  }
  add_archivers();
  add_tree(max_held, part_bytes, one_machine);
  add_sources();
  add_viewer("gateway-0");
  add_viewer("gateway-1");
}

template <class RoleType, class... Options>
void Cluster::add_role(const std::string& role, const std::string& name, uint32_t index,
                       Options... options) {
  world_.add(processes_[role].emplace_back(address_in(instrument_.name, name)),
             [this, index, options...](Env& env) {
               return std::make_shared<RoleType>(env, known_to(env), logs_.roster(), index,
                                                 options...);
             });
}

// Each life of an archiver finds its disk as a power cut would have left it. The log keeps so
// little of what is archived that recoveries often have to read the archive. As by default, the
// first archiver keeps every stream.
void Cluster::add_archivers() {
  const log::Roster& roster = logs_.roster();
  processes_["archiver"] = roster.archivers;
  const uint64_t kept = uint64_t{1} << (12 + random_() % 10);
  for (const Address& address : roster.archivers) {
    archive_disks_[address] = std::make_shared<sim::MemoryFileSystem>();
    // The last has a disk of its own.
    const archive::LogBeside beside =
        address == roster.archivers.back()
            ? archive::LogBeside()
            : logs_.share_disk(archive_disks_.size() - 1,
                               [this, address] { return archive_disks_.at(address); });
    world_.add(address, [this, roster, kept, beside](Env& env) {
      std::shared_ptr<sim::MemoryFileSystem>& disk = archive_disks_.at(env.address());
      disk = disk->after_power_cut(env.random());
      const auto fault = [&now = archive_fault(env.address())] { return now; };
      const auto reduce = [roster](Env& own, std::shared_ptr<archive::Directory> directory,
                                   const archive::FindInstrument& find) {
        return reduction::make_service(own, roster, reduction::Threads::only_background_of(own),
                                       std::move(directory), find);
      };
      return std::shared_ptr<Role>(
          archive::make_archiver(env, {.directory = "archive",
                                       .instruments = {known_to(env)},
                                       .roster = roster,
                                       .kept_in_log_bytes = kept,
                                       .file_system = store::with_faults(disk, fault),
                                       .log_beside = beside,
                                       .make_offline_service = reduce,
                                       .checkpoint_of = checkpoint_name,
                                       .keep_checkpointing = keep_checkpointing}));
    });
  }
}

void Cluster::lose_archive() {
  for (const Address& archiver : processes_.at("archiver")) lose_archive(archiver);
}

void Cluster::lose_archive(const Address& archiver) {
  replace_archive(archiver, std::make_shared<sim::MemoryFileSystem>());
}

void Cluster::replace_archive(const Address& archiver,
                              std::shared_ptr<sim::MemoryFileSystem> disk) {
  world_.kill(archiver);
  archive_disks_.at(archiver) = std::move(disk);
  world_.restart(archiver);
}

void Cluster::add_tree(size_t max_held, size_t part_bytes, bool one_machine) {
  const ProcessCounts& counts = instrument_.processes;
  const size_t least_nodes_to_follow = one_machine ? 2 : SIZE_MAX;
  for (uint32_t i = 0; i < counts.nodes; ++i)
    add_role<tree::Node>("node", node_name(i), i, part_bytes, least_nodes_to_follow);
  for (const Address& node : processes_.at("node")) world_.bypass_port(node);
  for (uint32_t i = 0; i < counts.workers; ++i) {
    add_role<worker::Worker>("worker", worker_name(i), i);
  }
  for (uint32_t i = 0; i < counts.mergers; ++i) {
    add_role<tree::Merger>("merger", process_name("merger", i), i);
  }
  for (uint32_t i = 0; i < counts.roots; ++i) {
    add_role<root::Root>("root", process_name("root", i), i, max_held);
  }
}

void Cluster::add_sources() {
  for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
    const std::string& name = instrument_.sources[source].name;
    world_.add(processes_["source"].emplace_back("source-" + name), [this, source, name](Env& env) {
      return std::make_shared<Player>(
          env,
          SourceOptions{
              .name = name, .ingests = ingest_addresses(instrument_), .follow_timing = false},
          script_.batches[source], start_, receipts_[source]);
    });
  }
}

void Cluster::add_viewer(const Address& address) {
  world_.add(processes_["gateway"].emplace_back(address),
             [this](Env& env) { return std::make_shared<Viewer>(env, *this); });
}

void Cluster::show(Offset offset, const Commit& commit) {
  const Bytes bytes = encode(commit);
  const auto [earlier, is_new] = shown_.emplace(offset, bytes);
  if (earlier->second != bytes) {
    violations_.push_back(fmt::format("viewers saw two different commits at {}", offset));
  }
  if (commit.retired) retired_[commit.retired->plan.id] = *commit.retired;
  if (is_new && commit.frame && !commit.hidden) arrivals_.emplace_back(world_.now(), *commit.frame);
}

void Cluster::show_bins(Offset offset, const CommitBody& body) {
  Totals totals;
  for (const Counts& counts : body.counts) std::ignore = totals.add(counts);
  Counts sum = totals.to_counts();
  std::erase_if(sum.histograms, [](const HistogramCounts& one) { return one.binned == 0; });
  const uint64_t digest = checksum(encode(sum).span());
  if (shown_bins_.emplace(offset, digest).first->second != digest)
    violations_.push_back(fmt::format("viewers saw different bins at {}", offset));
}

const Follower& Cluster::follower_of(const Address& gateway) {
  return world_.find<Viewer>(gateway)->follower;
}

Offset Cluster::show_summary(const log::Delivery& entry) {
  const SummaryHead head = decode<SummaryHead>(entry.head).value();
  show(head.at, decode<Commit>(head.commit).value());
  return head.at;
}

void Cluster::begin_as(Instrument first) {
  for (size_t source = first.sources.size(); source < receipts_.size(); ++source)
    receipts_[source] = {.joined = true, .has_left = true};
  first_ = std::move(first);
  for (const auto& [role, addresses] : processes_) {
    for (const Address& address : addresses) {
      world_.kill(address);
      world_.restart(address);
    }
  }
}

bool Cluster::start() {
  const bool ready = world_.run_until(
      [&] { return std::ranges::all_of(receipts_, &Receipts::joined) && leader(); }, 20s);
  world_.run_for(1500ms);
  start_ = world_.now();
  return ready;
}

void Cluster::command(Command command) {
  command.by = "operator";
  if (command.kind == Command::Kind::kCloseSource) {
    receipts_[instrument_.find_source(command.name).value()].has_left = true;
  }
  commanding_.push_back(commands_->send(command, [this, command](CommandReply reply) {
    reply.at = in_era(reply.era, reply.at);
    if (reply.error.empty()) orders_.push_back({command, reply});
  }));
}

bool Cluster::first_era_is_saved() const {
  for (SourceIndex source = 0; source < receipts_.size(); ++source) {
    if (script_.batches[source].at(receipts_[source].saved).era == 0) return false;
  }
  return true;
}

void Cluster::restart_timing_in_time() {
  if (std::ranges::all_of(receipts_, &Receipts::era)) {
    for (Receipts& receipts : receipts_) receipts.playable = 1;
    return;
  }
  // It is given over and over, and must still take effect once.
  if (first_era_is_saved() && !restarting_.waiting()) {
    restarting_ =
        commands_->send({.kind = Command::Kind::kRestartTiming, .id = 1, .by = "operator"},
                        [](const CommandReply& /*reply*/) {});
  }
  world_.after(50ms, [this] { restart_timing_in_time(); });
}

std::optional<Address> Cluster::leader() {
  for (const Address& address : processes_.at("root")) {
    const auto* root = world_.find<root::Root>(address);
    if (root != nullptr && root->report().state == "leader") return address;
  }
  return std::nullopt;
}

double Cluster::metric(const std::string& role, const std::string& name) {
  double sum = 0;
  for (const Address& address : processes_.at(role)) {
    sum += world_.find<Role>(address)->report().metrics[name];
  }
  return sum;
}

std::vector<std::string> Cluster::tree_problems() {
  std::vector<std::string> problems;
  for (const char* role : {"merger", "root"}) {
    for (const Address& address : processes_[role]) {
      std::ranges::copy(world_.find<Role>(address)->report().problems,
                        std::back_inserter(problems));
    }
  }
  return problems;
}

void Cluster::print_reports() {
  for (const char* role : {"ingest", "node", "merger", "root"}) {
    for (const Address& address : processes_[role]) {
      Report report = world_.find<Role>(address)->report();
      fmt::print("{} {}: {}\n", address, report.state, fmt::join(report.problems, " | "));
      for (const Report& part : report.parts) {
        fmt::print("  {} {}: {}\n", part.name, part.state, fmt::join(part.problems, " | "));
      }
    }
  }
}

bool Cluster::is_complete() {
  for (size_t source = 0; source < receipts_.size(); ++source) {
    if (receipts_[source].saved < script_.batches[source].size()) return false;
  }
  return std::ranges::all_of(processes_.at("gateway"), [&](const Address& address) {
    const FrameState& frame_state = world_.find<Viewer>(address)->follower.frame_state();
    return frame_state.open.empty() && frame_state.published > script_.pulses.rbegin()->first;
  });
}

// A frame state has no runs both after the last is retired and before a root has heard of it. And
// viewers that restart skip commits, so the summaries are read.
bool Cluster::await_started_runs(Duration limit) {
  std::set<RunId> awaited;
  for (const auto& [command, reply] : orders_) {
    if (command.kind == Command::Kind::kStartRun && !retired_.contains(reply.run)) {
      awaited.insert(reply.run);
    }
  }
  if (awaited.empty()) return true;
  const auto client = log::make_client(operator_, logs_.roster());
  const auto summaries =
      client->read({summary_stream(instrument_), Offset{}}, [&](const log::Delivery& entry) {
        const Commit commit =
            decode<Commit>(decode<SummaryHead>(entry.head).value().commit).value();
        if (commit.retired) awaited.erase(commit.retired->plan.id);
      });
  return world_.run_until([&] { return awaited.empty(); }, limit);
}

std::optional<Duration> Cluster::finish(Duration limit) {
  const Instant from = world_.now();
  if (!world_.run_until([&] { return is_complete(); }, limit)) return std::nullopt;
  const Duration taken = world_.now() - from;
  const auto answered = [&] { return std::ranges::none_of(commanding_, &Pending::waiting); };
  const auto audited = [&] {
    return world_.find<Viewer>("gateway-0")->follower.frame_state().runs.empty();
  };
  bool settled = world_.run_until(answered, limit);
  command({.kind = Command::Kind::kStopRun});
  settled = settled && world_.run_until(answered, limit);
  world_.run_for(200ms);
  const auto await_audit = [&] {
    return world_.run_until([&] { return audited() && is_complete(); }, limit);
  };
  if (!settled || !await_audit() || !await_started_runs(limit) || !await_audit()) {
    violations_.emplace_back("commands were not answered, or runs not finished and audited");
    for (const auto& [id, run] : world_.find<Viewer>("gateway-0")->follower.frame_state().runs) {
      violations_.push_back(fmt::format("run {} from {} to {} is {}", id, run.plan.begin,
                                        run.plan.end.value_or(Pulse::max()),
                                        run.totals_at ? "not audited" : "not finished"));
    }
  }
  return taken;
}

Instant Cluster::closed_at(const Window& window) const {
  // A detector closes each pulse one period late, when its stragglers are in.
  const auto& pulses = script_.pulses;
  const auto played = std::distance(pulses.begin(), pulses.lower_bound(window.end)) + 1;
  return started_at() + instrument_.window_period() * played / instrument_.window_pulses;
}

bool Cluster::await_frame_state(const std::function<bool(const FrameState&)>& holds,
                                Duration limit) {
  return world_.run_until(
      [&] { return holds(world_.find<Viewer>("gateway-0")->follower.frame_state()); }, limit);
}

std::vector<std::string> Cluster::verdict() {
  std::vector<Seen> stream;
  const auto client = log::make_client(operator_, logs_.roster());
  const auto reader = client->read(
      {instrument_.frame_stream(), Offset{}, {.whole = true}}, [&](const log::Delivery& entry) {
        stream.push_back({decode<Commit>(entry.head).value(),
                          decode<CommitBody>(Bytes::join(entry.parts)).value()});
        show(entry.offset, stream.back().commit);
      });
  std::optional<Offset> summarised;
  const auto summaries =
      client->read({summary_stream(instrument_), Offset{}}, [&](const log::Delivery& entry) {
        const Offset at = show_summary(entry);
        if (std::exchange(summarised, at + 1).value_or(at) != at) {
          violations_.push_back(fmt::format("the summary of commit {} is out of order", at));
        }
      });
  const auto both_read = [&] {
    const Offset last = shown_.rbegin()->first;
    return stream.size() > last.value && summarised > last;
  };
  if (shown_.empty() || !world_.run_until(both_read, 20s)) {
    violations_.emplace_back("commits that viewers saw cannot be read again");
  }
  std::vector<std::string> all = violations_;
  Script sent = script_;
  for (SourceIndex source = 0; source < receipts_.size(); ++source) {
    std::ranges::copy(receipts_[source].violations, std::back_inserter(all));
    for (const size_t batch : receipts_[source].missed) leave_out(sent, source, batch);
    if (instrument_.sources[source].kind == SourceKind::kSensors)
      sent.dismissals = receipts_[source].dismissals;
    for (auto& [pulse, truth] : sent.pulses) {
      if (contains(receipts_[source].away, pulse)) truth.away.insert(source);
    }
  }
  std::ranges::copy(judge(sent, orders_, stream), std::back_inserter(all));
  return all;
}

std::vector<uint64_t> seeds_with(bool stand_in, size_t count) {
  std::vector<uint64_t> seeds;
  for (uint64_t seed = 0; seeds.size() < count; ++seed) {
    std::mt19937_64 random(seed);
    const Instrument instrument = make_instrument(random);
    if (instrument.stand_in == stand_in && instrument.processes.mergers > 0) seeds.push_back(seed);
  }
  return seeds;
}

}  // namespace halvard::system
