#include "ops/supervisor/up.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/access/token_suspension.hpp"
#include "cluster/facility/exporter_settings.hpp"
#include "cluster/healing/healer.hpp"
#include "cluster/state/fill_forecast.hpp"
#include "cluster/state/host_reporter.hpp"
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
#include "ops/supervisor/membership.hpp"
#include "ops/supervisor/place_changes.hpp"
#include "ops/supervisor/process_logs.hpp"
#include "ops/supervisor/readiness.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/start_up.hpp"
#include "ops/supervisor/strays.hpp"
#include "ops/supervisor/supervisor.hpp"
#include "ops/supervisor/supervisor_order.hpp"
#include "ops/supervisor/turn_keeper.hpp"
#include "pipeline/retention/rule_watch.hpp"
#include "platform/etcd_upkeep.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kHousekeepingPause = 2s;
/// As `nohup` leaves SIGHUP.
bool is_ignored(int signal) {
  struct sigaction action {};
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

/// Keeps what runs on this host in step with the cluster, by passing news among its parts.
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
    if (fresh && !is_guessing(cluster_)) {
      const HostRecords others = without_guesses(ask_other_hosts(cluster_));
      take_level(highest_level(cluster_, others));
      membership_.find_out(others);
      if (may_be_stray) {
        membership_.note_return();
        for (const auto& [host, record] : others) meet(host, record);
      }
      if (membership_.is_left_out() && !membership_.replaced_in())
        spdlog::info("{}", kAwaitsReload);
      // Its work may have moved while it was off.
      if (!membership_.is_outside()) agreement_.hear(others);
    }
    apply();
    const auto changes_left = [this] {
      return edits_.left() + makeups_.left() + (remade_ ? supervisor_.replacements_left() : 0);
    };
    readiness_.await({fresh, first, logs(), changes_left, [this] { on_ready_(cluster_); }});
    keep_house();
    env_.run();
  }

  /// Why it has stopped by itself, if it has.
  const std::optional<std::string>& too_old() const { return too_old_; }

 private:
  fs::path logs() const { return cluster_.data / "logs"; }

  /// Gateways store nothing, and tell clients to try again.
  bool is_to_run(const Process& process) const {
    return membership_.lets_run(process) && (!guessing_ || process.role == "gateway");
  }

  void apply() {
    if (!is_guessing(cluster_)) take_level({});
    if (too_old_ || turns_.stands_down()) return supervisor_.supervise(cluster_, {}, own_program());
    agreement_.set_outside(membership_.is_outside());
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
    healer_.follow({cluster_.facility,
                    guessing_ || membership_.is_outside() ? kNoIdentity : own.cluster,
                    own.agreed ? own.agreed->changes : own.changes, !own.agreed});
  }

  /// For a change of the places that this host has made, which it tells the others.
  void announce(std::optional<Cluster> changed) {
    if (!changed) return;
    cluster_ = std::move(*changed);
    agreement_.announce_change();
    apply();
  }

  void adopt(const HostRecord& record) {
    std::optional<Cluster> changed = take_places_of(cluster_, record);
    if (!changed) return;
    cluster_ = std::move(*changed);
    membership_.note_adopted_places();
    apply();
  }

  void learn(const std::string& host, const HostRecord& record) {
    std::optional<Cluster> changed = take_former_instruments(cluster_, host, record);
    if (!changed) return;
    cluster_ = std::move(*changed);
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
      if (membership_.is_outside())
        membership_.find_out(without_guesses(ask_other_hosts(cluster_)));
      read_file_again(std::nullopt, order.at);
      if (const auto& record = membership_.replaced_in())
        cluster_ = apply_file_to(cluster_, *record);
      membership_.note_reload();
      supervisor_.take_up_installed_program();
      spdlog::info("read {} again", options_.facility_file.string());
    } else {
      if (guessing_ || membership_.is_outside()) throw Error("it has yet to join the cluster");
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
    if (!guessed && !membership_.is_left_out())
      return edits_.reload(cluster_, std::move(again.edits), at);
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
    // That host's places are taken first.
    if (membership_.is_let_in_by(record)) admission_ = env_.after({}, [this] { apply(); });
    if (membership_.is_replaced_by(host, record)) apply();
  }

  void end_strays() {
    if (kill_strays(cluster_, std::bind_front(&Up::is_to_run, this)) ||
        supervisor_.replacements_left() > 0)
      strays_ = env_.after(1s, [this] { end_strays(); });
  }

  void probe(const Process& process, const std::function<void(Supervisor::Condition)>& done) {
    probe_ = start_survey(env_, cluster_, {process}, kOwnSurveyLimit, [done](const Survey& found) {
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
    if (const char* problem = membership_.problem()) report.parts.back().problems = {problem};
    healer_.add_to(report.parts.emplace_back(Report{.name = "healing"}));
    report.metrics.merge(report.parts.back().metrics);
    turns_.add_to(report);
    vitals_.add_to(report);
    growth_.add_to(report);
    certificates_.add_to(report);
    report.parts.push_back({.name = "tables", .problems = table_problems_});
    return report;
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
    if (!guessing_ && !membership_.is_outside()) announce(take_up_two_copies(cluster_));
    agreement_.compare();
    makeups_.take_notes();
    inform_healer();
    rotate_logs(logs());
    founding_.look();
  }

  UpOptions options_;
  Cluster cluster_;
  std::vector<std::string> table_problems_;
  std::function<void(const Cluster&)> on_ready_;
  shell::RealEnv env_{supervisor_address(cluster_.host), cluster_.network()};
  Supervisor supervisor_{env_, logs(), std::bind_front(&Up::probe, this)};
  HostAgreement agreement_{env_, cluster_, std::bind_front(&Up::meet, this),
                           std::bind_front(&Up::adopt, this), std::bind_front(&Up::learn, this)};
  Healer healer_{env_, cluster_.host,
                 [this](const Decision& decision) { announce(heal_places(cluster_, decision)); }};
  TurnKeeper turns_{env_, options_, cluster_, healer_, std::bind_front(&Up::apply, this)};
  Vitals vitals_{env_};
  ArchiveGrowth growth_{env_};
  CertificateWatch certificates_{env_, cluster_};
  std::optional<Guessing> guessing_;
  Membership membership_{cluster_};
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
  FoundingWatch founding_{env_, cluster_};
  Readiness readiness_{env_, cluster_, own_, supervisor_, founding_};
  std::shared_ptr<void> probe_;
  Pending house_step_;
  Pending strays_;
  Pending admission_;
};

}  // namespace

void run_up(UpOptions options, const std::function<void(const Cluster&)>& on_ready) {
  StartUp start = prepare_start(options);
  const fs::path run = options.data / "run";

  // The workers of a node that dies then become this process's children, and leave no zombies.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  std::exception_ptr failure;
  {
    Up up(std::move(options), std::move(start.prepared), start.fresh, on_ready);
    try {
      up.run(start.fresh, start.first, start.may_be_stray);
    } catch (const std::exception&) {
      // Processes that were running before are not this one's to end because of its own trouble.
      if (!start.fresh) throw;
      failure = std::current_exception();
    }
    end_everything(run);
    if (up.too_old()) throw Error("{}", *up.too_old());
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace halvard::cluster
