#pragma once

#include <list>
#include <set>

#include "cluster/access/cluster.hpp"
#include "cluster/access/descriptions.hpp"
#include "formats/commands.hpp"
#include "ops/supervisor/makeup_learner.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// Compares a facility file's descriptions with those that have been ordered on any host, and
/// orders the edited parts. It goes on until the two agree, and meanwhile says why they do not.
class EditSender {
 public:
  static constexpr const char* kReportName = "descriptions";

  /// `learner` outlives it, and is told of the makeups that it orders or sees.
  EditSender(Env& env, MakeupLearner& learner) : env_(env), learner_(learner) {}

  /// It orders edits only if the whole cluster was stopped, so that a restart changes nothing. It
  /// was if no other host answers, or if one has yet to order the edit that it found so. `fresh`
  /// says that this host was. Call it before this host answers any other, or starts an ingest.
  void start(const Cluster& cluster, std::vector<Edit> edits, bool fresh);
  /// It forgets the earlier edits.
  void reload(const Cluster& cluster, std::vector<Edit> edits, std::optional<Pulse> at);
  /// How many are worth waiting for.
  size_t left() const;
  /// Adds a reload's refusals to the problems, and a part that says what holds and what does not.
  void add_to(Report& report) const;

 private:
  struct Sending {
    Edit edit;
    std::unique_ptr<CommandClient> client;
    /// Whether the file's edits are still to be ordered.
    bool orders = false;
    Instant awaited_until;
    Pending step;
    std::optional<Pulse> holds_from;
    std::string refusal;
    /// Why the file's description is not in force.
    std::string problem;
  };

  void begin(const Cluster& cluster, std::vector<Edit> edits, const std::set<std::string>& pending,
             bool orders_all = false);
  void note_pending() const;
  void ask(Sending& sending);
  void compare(Sending& sending, const CommandReply& reply);
  /// Retiring a source gives up what it has not sent, so none of `retiring` may owe a run anything.
  /// `runs` is timing's answer.
  void order_unless_awaited(Sending& sending, const Command& command, const CommandReply& runs,
                            std::vector<std::string> retiring);
  void order(Sending& sending, const Command& command);
  void settle(Sending& sending, std::string problem);

  Env& env_;
  MakeupLearner& learner_;
  std::filesystem::path data_;
  std::filesystem::path run_;
  /// The instruments whose runs wait for their edits.
  std::set<std::string> pending_;
  bool reloaded_ = false;
  std::optional<Pulse> at_;
  std::list<Sending> sendings_;
};

}  // namespace halvard::cluster
