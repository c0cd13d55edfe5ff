#include "ops/supervisor/up.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/access/label.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/access/token_suspension.hpp"
#include "cluster/facility/exporter_settings.hpp"
#include "cluster/healing/healer.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/state/fill_forecast.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/host_reporter.hpp"
#include "cluster/state/own_disk.hpp"
#include "cluster/state/survey.hpp"
#include "cluster/state/vitals.hpp"
#include "ops/supervisor/certificate_watch.hpp"
#include "ops/supervisor/data_directory.hpp"
#include "ops/supervisor/edit_sender.hpp"
#include "ops/supervisor/election_watch.hpp"
#include "ops/supervisor/etcd_member.hpp"
#include "ops/supervisor/first_descriptions.hpp"
#include "ops/supervisor/guessing.hpp"
#include "ops/supervisor/host_agreement.hpp"
#include "ops/supervisor/host_drain.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/installed_program.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/stray_watch.hpp"
#include "ops/supervisor/supervisor.hpp"
#include "ops/supervisor/supervisor_order.hpp"
#include "ops/supervisor/turn_keeper.hpp"
#include "ops/supervisor/waiting_sources.hpp"
#include "pipeline/retention/rule_watch.hpp"
#include "platform/etcd_upkeep.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSurveyLimit = 1s;
constexpr Duration kReadyPause = 50ms;
constexpr Duration kLogGrace = 5s;
constexpr Duration kProgressPause = 10s;
/// A process that has ended this many times in a row is not waited for. It fails a very first
/// start.
constexpr uint32_t kHopelessExits = 6;
constexpr Duration kHousekeepingPause = 2s;
/// A log that passes this replaces its `.old` copy, and starts again.
constexpr uintmax_t kMaxLogBytes = uintmax_t{8} << 20;
constexpr const char* kReplaced =
    "The cluster has a newer facility file, in which other hosts have replaced this one, so it "
    "runs nothing that has moved. To take part again, it needs that file, with its own name in it, "
    "and `halvard reload --all`.";

std::string last_line_of(const fs::path& file) {
  std::string text = fs::exists(file) ? shell::read_file(file) : "";
  text.erase(text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

/// As `nohup` leaves SIGHUP.
bool is_ignored(int signal) {
  struct sigaction action {};
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

/// A copy of a host that starts on another machine would displace the original's processes.
void refuse_to_be_a_twin(const Cluster& cluster) {
  if (cluster.facility.first_port == 0 || ask_hosts(cluster, {cluster.host}).empty()) return;
  throw Error(
      "another `halvard up` already answers as {} on port {}. If this machine or its data "
      "directory is a copy, it needs a name of its own and an empty directory",
      cluster.host, cluster.facility.first_port);
}

void refuse_another_version(const Cluster& cluster) {
  const std::vector<std::string> hosts = few_other_hosts(cluster);
  if (hosts.empty()) return;
  shell::RealEnv env("version", cluster.network());
  // Those that run are of one version, so any of them can tell.
  if (!require_level(env, hosts, kHostAnswerLimit)) require_level(env, hosts);
}

class Up {
 public:
  Up(UpOptions options, PreparedDirectory prepared, bool fresh,
     std::function<void(const Cluster&)> on_ready)
      : options_(std::move(options)),
        cluster_(std::move(prepared.cluster)),
        table_problems_(std::move(prepared.table_problems)),
        on_ready_(std::move(on_ready)) {
    for (const int signal : {SIGINT, SIGTERM}) env_.on_signal(signal, [this] { env_.stop(); });
    if (!is_ignored(SIGHUP)) env_.on_signal(SIGHUP, [this] { env_.stop(); });
    resume_signals();
    env_.answer_reports([this] { return report(); });
    env_.answer(RollCall::kType, [this](const Message& call) {
      return Packet::of(healer_.answer(decode<RollCall>(call.body).value_or(RollCall())));
    });
    env_.answer(retention::RuleRequest::kType, [this](const Message& message) {
      const auto asked = decode<retention::RuleRequest>(message.body);
      return Packet::of(retention::RuleReply{
          exporter_settings(cluster_.facility, asked ? asked->instrument : "")});
    });
    env_.answer(ConfirmTokens::kType, [this](const Message& /*order*/) {
      end_suspension(cluster_.data);
      return Packet::of(TokensConfirmed{});
    });
    take_orders(env_, std::bind_front(&Up::obey, this));
    offer_first_descriptions(env_, cluster_.data);
    edits_.start(cluster_, std::move(prepared.edits), fresh);
  }

  void run(bool fresh, bool first, bool may_be_stray) {
    fresh_ = fresh;
    first_ = first;
    if (fresh && !is_guessing(cluster_)) {
      const HostRecords others = without_guesses(ask_other_hosts(cluster_));
      take_level(highest_level(cluster_, others));
      left_out_ = is_left_out(cluster_, others);
      if (may_be_stray) {
        stray_watch_.note_return();
        for (const auto& [host, record] : others) meet(host, record);
      }
      if (left_out_ && !replaced_in_) spdlog::info("{}", kAwaitsReload);
      // Its work may have moved while it was off.
      if (!is_outside()) agreement_.hear(others);
    }
    apply();
    await_ready();
    keep_house();
    env_.run();
  }

  /// Why it has stopped by itself, if it has.
  const std::optional<std::string>& too_old() const { return too_old_; }

 private:
  fs::path logs() const { return cluster_.data / "logs"; }

  bool is_outside() const { return replaced_in_ || left_out_; }

  /// Gateways store nothing, and tell clients to try again.
  bool is_to_run(const Process& process) const {
    // A replaced host's disks may have the only copy of something.
    const bool is_wanted = !replaced_in_ || keeps_disk_in_place(*replaced_in_, process);
    return process.host == cluster_.host && !left_out_ && is_wanted &&
           (!guessing_ || process.role == "gateway");
  }

  void apply() {
    if (!is_guessing(cluster_)) take_level({});
    if (too_old_ || turns_.stands_down()) return supervisor_.supervise(cluster_, {}, own_program());
    agreement_.set_outside(is_outside());
    if (!is_guessing(cluster_)) {
      guessing_.reset();
    } else if (!guessing_) {
      guessing_.emplace(env_, cluster_, std::bind_front(&Up::settle, this));
      spdlog::info("{}", guessing_->problem());
    }
    own_ = cluster_.facility.processes();
    std::erase_if(own_, [&](const Process& process) { return !is_to_run(process); });
    std::vector<Process> children = own_;
    std::erase_if(children, [](const Process& process) { return process.role == "worker"; });
    supervisor_.supervise(cluster_, children, own_program());
    end_strays();
    std::map<std::string, std::vector<Address>> by_role;
    for (const Process& process : children) by_role[process.role].push_back(process.address());
    vitals_.watch(by_role["log"]);
    growth_.watch(by_role["archiver"]);
    inform_healer();
  }

  void take_level(const LevelRecord& heard) {
    too_old_ = why_too_old(program_levels(), heard);
    try {
      too_old_ = why_too_old(program_levels(), record_level(cluster_, heard));
    } catch (const Error& error) {
      // The other hosts go on telling it.
      spdlog::error("{}", error.what());
    }
    if (too_old_) env_.stop();
  }

  void inform_healer() {
    const HostRecord own = record_of(cluster_);
    healer_.follow({cluster_.facility, guessing_ || is_outside() ? kNoIdentity : own.cluster,
                    own.agreed ? own.agreed->changes : own.changes, !own.agreed});
  }

  void heal(const Decision& decision) {
    HostRecord record = record_of(cluster_);
    ++record.changes;
    try {
      record.places = places_of(carried_out(cluster_.facility, decision));
      cluster_ = adopt_places(cluster_, record);
    } catch (const std::runtime_error& error) {
      return spdlog::error("{}", error.what());
    }
    spdlog::warn("{} {}, on the word of {} hosts", decision.by, describe(decision),
                 decision.witnesses);
    agreement_.announce_change();
    apply();
  }

  /// Every host comes to the same places, and the first to do so tells the others.
  void take_up_two_copies() {
    const Facility& facility = cluster_.facility;
    if (facility.has_two_copies || facility.piece_copies != pieces::kQuorum || guessing_ ||
        is_outside())
      return;
    HostRecord record = record_of(cluster_);
    if (record.level.level < kLevel4 || record.agreed) return;
    ++record.changes;
    try {
      record.places = with_two_copies(facility);
      cluster_ = adopt_places(cluster_, record);
    } catch (const std::runtime_error& error) {
      return spdlog::error("{}", error.what());
    }
    spdlog::info("pieces have two copies from now on");
    agreement_.announce_change();
    apply();
  }

  void obey(const SupervisorOrder& order) {
    if (turns_.obey(order)) return;
    if (order.kind == SupervisorOrder::Kind::kRaiseLevel) {
      if (guessing_) throw Error("it has yet to join the cluster");
      if (const auto cause = why_too_old(program_levels(), order.level)) throw Error("{}", *cause);
      spdlog::info("{}", record_level(cluster_, order.level).sentence());
      return agreement_.announce_change();
    }
    if (order.kind == SupervisorOrder::Kind::kReload) {
      require_fit_program(options_.facility_file, options_.data);
      if (is_outside())
        left_out_ = is_left_out(cluster_, without_guesses(ask_other_hosts(cluster_)));
      read_file_again(std::nullopt, order.at);
      if (replaced_in_) cluster_ = apply_file_to(cluster_, *replaced_in_);
      replaced_in_.reset();
      stray_watch_.note_reload();
      supervisor_.take_up_installed_program();
      spdlog::info("read {} again", options_.facility_file.string());
    } else {
      if (guessing_ || is_outside()) throw Error("it has yet to join the cluster");
      cluster_ = adopt_places(cluster_, record_after(cluster_, order));
      agreement_.announce_change();
    }
    apply();
  }

  void read_file_again(std::optional<HostRecords> records, std::optional<Pulse> at) {
    const bool guessed = is_guessing(cluster_);
    PreparedDirectory again = prepare_data_directory(options_.facility_file, options_.data,
                                                     cluster_.host, std::move(records));
    const Cluster before = std::exchange(cluster_, std::move(again.cluster));
    table_problems_ = std::move(again.table_problems);
    turns_.note_facility_file();
    if (before.facility.former != cluster_.facility.former) agreement_.announce_change();
    // The ingests may be among the processes that wait for the other hosts, which order the edits.
    if (!guessed && !left_out_) return edits_.reload(cluster_, std::move(again.edits), at);
    edits_.start(cluster_, std::move(again.edits), false);
    if (before.identity != cluster_.identity && before.identity != kNoIdentity)
      spdlog::info("joining the other hosts' cluster, since this one has stored nothing");
    if (before.identity != cluster_.identity || before.descriptions != cluster_.descriptions) {
      for (const Process& process : own_) {
        if (supervisor_.replace(process.address()))
          spdlog::info("replacing {}, now that this host knows its cluster", process.address());
      }
    }
  }

  void settle(const HostRecords& records) {
    try {
      read_file_again(records, std::nullopt);
    } catch (const std::runtime_error& error) {
      return spdlog::error("{}", error.what());
    }
    apply();
  }

  /// What counts the instrument has stopped at the change, so it is replaced all at once. Ingests,
  /// archivers and gateways take turns.
  void remake(const std::string& instrument, const MakeupTexts& texts) {
    try {
      cluster_ = adopt_makeups(cluster_, instrument, texts);
    } catch (const std::runtime_error& error) {
      return spdlog::error("{}", error.what());
    }
    spdlog::info("the banks or sources of {} have changed", instrument);
    remade_ = true;
    agreement_.announce_change();
    for (const Process& process : own_) {
      if (process.instrument != instrument || process.role == "ingest") continue;
      if (supervisor_.replace(process.address())) continue;
      if (const std::optional<int> worker = cluster_.pid_of(process.address())) ask_to_end(*worker);
    }
    apply();
  }

  void meet(const std::string& host, const HostRecord& record) {
    if (record.cluster == cluster_.identity) makeups_.compare(record.makeups);
    if (record.cluster == cluster_.identity && record.level.level > read_level(cluster_.data).level)
      take_level(record.level);
    if (suspends_tokens(cluster_.data) && knows_revocations(cluster_, host, record))
      end_suspension(cluster_.data);
    if (left_out_ && counts_on(record, cluster_)) {
      left_out_ = false;
      // That host's places are taken first.
      admission_ = env_.after({}, [this] { apply(); });
    }
    if (replaced_in_ || !stray_watch_.is_replaced(cluster_, record_of(cluster_), host, record))
      return;
    spdlog::warn("{}", kReplaced);
    replaced_in_ = record;
    apply();
  }

  void adopt(const HostRecord& record) {
    spdlog::info("taking the places of the processes from a host that has seen more changes");
    try {
      cluster_ = adopt_places(cluster_, record);
    } catch (const std::runtime_error& error) {
      return spdlog::error("{}", error.what());
    }
    replaced_in_.reset();
    apply();
  }

  void learn(const std::string& host, const HostRecord& record) {
    try {
      learn_former_instruments(cluster_, host, record);
      // Processes read the directory again when its `client.toml` is written.
      cluster_ = adopt_places(cluster_, record_of(cluster_));
    } catch (const std::runtime_error& error) {
      return spdlog::error("{}", error.what());
    }
    apply();
  }

  /// Those that are no longer to run here. Nodes go first, since they restart their workers.
  void end_strays() {
    bool any = false;
    for (const Address& address : claimed_addresses(cluster_.run_directory())) {
      const std::optional<Process> process = cluster_.facility.find(address);
      if (address == kUpPresence || (process && is_to_run(*process))) continue;
      std::error_code ignored;
      fs::remove(drain_marker(cluster_, address), ignored);
      if (const std::optional<int> pid = cluster_.pid_of(address)) {
        spdlog::info("ending {}, which no longer belongs on this host", address);
        ::kill(*pid, SIGKILL);
        any = true;
      }
    }
    if (any || supervisor_.replacements_left() > 0)
      strays_ = env_.after(1s, [this] { end_strays(); });
  }

  void probe(const Process& process, const std::function<void(Supervisor::Condition)>& done) {
    probe_ = start_survey(env_, cluster_, {process}, kSurveyLimit, [done](const Survey& found) {
      const Finding& finding = found.processes.front();
      const Report& report = finding.report;
      const auto none = [&report](const char* metric) {
        return !report.metrics.contains(metric) || report.metrics.at(metric) == 0;
      };
      done({finding.answered && report.state != "starting" && none("replacements_left") &&
                none("log_missing_entries"),
            !report.problems.empty()});
    });
  }

  Report report() const {
    Report report;
    supervisor_.add_to(report);
    edits_.add_to(report);
    report.metrics["replacements_left"] += static_cast<double>(edits_.left() + makeups_.left());
    report.metrics[kFoundedMetric] = fs::exists(founded_marker(cluster_)) ? 1 : 0;
    report.metrics[kEmptyEtcdMetric] = etcd_disks_are_empty(cluster_) ? 1 : 0;
    report.metrics[kDoubtedEtcdMetric] = static_cast<double>(doubted_etcd_disks(cluster_));
    report.metrics[kWorkingLevelMetric] = working_level(cluster_.data);
    // These pass while a change goes from host to host, so they must not stop it.
    report.parts.push_back(agreement_.report());
    if (guessing_) report.parts.back().problems = {guessing_->problem()};
    if (left_out_) report.parts.back().problems = {kAwaitsReload};
    if (replaced_in_) report.parts.back().problems = {kReplaced};
    healer_.add_to(report.parts.emplace_back(Report{.name = "healing"}));
    report.metrics.merge(report.parts.back().metrics);
    turns_.add_to(report);
    vitals_.add_to(report);
    growth_.add_to(report);
    certificates_.add_to(report);
    report.parts.push_back({.name = "tables", .problems = table_problems_});
    return report;
  }

  /// A host of a larger cluster does not wait for the others, which may be started after it.
  bool is_ready(const Finding& finding, const Survey& found) const {
    const Process& process = finding.process;
    if (!fresh_ && finding.pid && !finding.answered && finding.report.state != "starting")
      return true;
    if (finding.report.state == kExcludedState || (!first_ && is_hopeless(finding.report.name)))
      return true;
    if (cluster_.facility.host_names().size() > 1) {
      return finding.answered || finding.report.state == kWaitingState ||
             (process.role == "etcd" && finding.pid);
    }
    if (!finding.answered || !fresh_) return finding.answered;
    // A log node's first complaint, that etcd is not there yet, passes by itself. Others may not.
    if (process.role == "etcd" || (process.role == "log" && env_.now() < started_ + kLogGrace)) {
      return finding.report.problems.empty();
    }
    return process.role != "root" ||
           std::ranges::any_of(found.processes, [&](const Finding& other) {
             return other.process.instrument == process.instrument &&
                    other.report.state == "leader";
           });
  }

  void await_ready() {
    readiness_ = start_survey(env_, cluster_, own_, kSurveyLimit, [this](const Survey& found) {
      note_founding(found);
      std::vector<const Finding*> late;
      for (const Finding& finding : found.processes) {
        if (!is_ready(finding, found)) late.push_back(&finding);
      }
      const size_t left =
          edits_.left() + makeups_.left() + (remade_ ? supervisor_.replacements_left() : 0);
      const bool described = left == 0 || cluster_.facility.host_names().size() > 1;
      if (late.empty() && described) return on_ready_(cluster_);
      for (const Finding* finding : late) give_up_if_hopeless(finding->report.name);
      if (!late.empty() && env_.now() >= next_progress_) {
        next_progress_ = env_.now() + kProgressPause;
        const Report& first = late.front()->report;
        spdlog::info("waiting for {} processes, first {} ({}). {}", late.size(), first.name,
                     first.state, fmt::join(first.problems, " "));
      }
      ready_step_ = env_.after(kReadyPause + own_.size() * 200us, [this] { await_ready(); });
    });
  }

  bool is_hopeless(const Address& address) const {
    return supervisor_.quick_exits(address) >= kHopelessExits;
  }

  void give_up_if_hopeless(const Address& address) const {
    if (!first_ || !is_hopeless(address)) return;
    const fs::path log = logs() / (flat_name(address) + ".log");
    throw Error("{} cannot start. The last line of {} is:\n{}", address, log.string(),
                last_line_of(log));
  }

  void note_founding(const Survey& found) const {
    const auto has_leader = [](const Finding& finding) {
      return finding.process.role == "etcd" && finding.answered && finding.report.problems.empty();
    };
    if (fs::exists(founded_marker(cluster_)) || std::ranges::none_of(found.processes, has_leader))
      return;
    shell::write_private_file(founded_marker(cluster_), "");
  }

  std::vector<size_t> own_etcd_members() const {
    std::vector<size_t> indices;
    for (const Process& process : own_) {
      if (process.role == "etcd") indices.push_back(process.index);
    }
    return indices;
  }

  void keep_house() {
    house_step_ = env_.after(kHousekeepingPause, [this] { keep_house(); });
    take_up_two_copies();
    agreement_.compare();
    makeups_.take_notes();
    inform_healer();
    std::error_code ignored;
    for (const fs::directory_entry& log : fs::directory_iterator(logs(), ignored)) {
      if (log.path().extension() != ".log" || log.file_size(ignored) < kMaxLogBytes) continue;
      fs::copy_file(log, log.path().string() + ".old", fs::copy_options::overwrite_existing,
                    ignored);
      fs::resize_file(log, 0, ignored);
    }
    const std::vector<Process> members = cluster_.facility.processes("etcd");
    if (fs::exists(founded_marker(cluster_)) ||
        std::ranges::count(members, cluster_.host, &Process::host) == 0) {
      return;
    }
    founding_ = start_survey(env_, cluster_, members, kSurveyLimit,
                             [this](const Survey& found) { note_founding(found); });
  }

  UpOptions options_;
  Cluster cluster_;
  std::vector<std::string> table_problems_;
  std::function<void(const Cluster&)> on_ready_;
  shell::RealEnv env_{supervisor_address(cluster_.host), cluster_.network()};
  Supervisor supervisor_{env_, logs(), std::bind_front(&Up::probe, this)};
  HostAgreement agreement_{env_, cluster_, std::bind_front(&Up::meet, this),
                           std::bind_front(&Up::adopt, this), std::bind_front(&Up::learn, this)};
  Healer healer_{env_, cluster_.host, std::bind_front(&Up::heal, this)};
  TurnKeeper turns_{env_, options_, cluster_, healer_, std::bind_front(&Up::apply, this)};
  Vitals vitals_{env_};
  ArchiveGrowth growth_{env_};
  CertificateWatch certificates_{env_, cluster_};
  std::optional<Guessing> guessing_;
  StrayWatch stray_watch_;
  /// The record that has left this host out, if one has.
  std::optional<HostRecord> replaced_in_;
  /// Its file names it, but no other host's does yet. It would run doubles of their processes.
  bool left_out_ = false;
  /// The cluster's format level is beyond this program's.
  std::optional<std::string> too_old_;
  MakeupLearner makeups_{env_, cluster_, std::bind_front(&Up::remake, this)};
  /// Whether a new makeup has been put in force since the start.
  bool remade_ = false;
  EditSender edits_{env_, makeups_};
  std::vector<Process> own_;
  HostReporter reporter_{env_, cluster_, own_};
  shell::EtcdUpkeep etcd_upkeep_{env_, std::bind_front(&Up::own_etcd_members, this)};
  ElectionWatch elections_{env_, cluster_, own_,
                           [this](const Address& member) { supervisor_.replace(member); }};
  /// Whether nothing was running before.
  bool fresh_ = true;
  /// Whether the data directory is new.
  bool first_ = true;
  Instant started_ = env_.now();
  Instant next_progress_ = started_ + kProgressPause;
  std::shared_ptr<void> readiness_;
  std::shared_ptr<void> probe_;
  std::shared_ptr<void> founding_;
  Pending ready_step_;
  Pending house_step_;
  Pending strays_;
  Pending admission_;
};

}  // namespace

void run_up(UpOptions options, const std::function<void(const Cluster&)>& on_ready) {
  own_program();
  // A wrong file is refused before anything is made.
  load_facility(options.facility_file);
  options.data = fs::weakly_canonical(fs::absolute(options.data));
  const fs::path run = options.data / "run";
  if (!fs::exists(options.data)) shell::make_private_directory(options.data);
  shell::make_private_directory(run);
  const shell::Descriptor claim = claim_presence(run, kUpPresence, 0);
  if (!claim) {
    throw Error("{} is in use by another `halvard up` (pid {})", options.data.string(),
                find_presence(run, kUpPresence).value_or(Presence()).pid);
  }
  const bool fresh = std::ranges::none_of(claimed_addresses(run), [&](const Address& address) {
    return address != kUpPresence && find_presence(run, address);
  });
  if (fresh) {
    refuse_to_strand_sources(options.data, options.sources_ended);
    fs::remove_all(workers_programs(run));
    note_fresh_start(options.data);
  }
  require_level(options.data);
  forget_disks_in_use(run);
  allow_adoption(options.data, options.adopt_disks);
  const bool first = !fs::exists(options.data / kClientFile);
  const std::optional<Label> label = read_label(options.data);
  PreparedDirectory prepared =
      prepare_data_directory(options.facility_file, options.data, options.host);
  refuse_to_be_a_twin(prepared.cluster);
  refuse_another_version(prepared.cluster);
  const bool may_be_stray =
      fresh && label == read_label(options.data) && !is_guessing(prepared.cluster);
  shell::make_private_directory(options.data / "logs");
  if (fresh) check_machine(options.data);

  // The workers of a node that dies then become this process's children, and leave no zombies.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  std::exception_ptr failure;
  {
    Up up(std::move(options), std::move(prepared), fresh, on_ready);
    try {
      up.run(fresh, first, may_be_stray);
    } catch (const std::exception&) {
      // Processes that were running before are not this one's to end because of its own trouble.
      if (!fresh) throw;
      failure = std::current_exception();
    }
    end_everything(run);
    if (up.too_old()) throw Error("{}", *up.too_old());
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace halvard::cluster
