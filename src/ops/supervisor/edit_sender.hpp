#pragma once

#include <list>

#include "cluster/access/cluster.hpp"
#include "cluster/access/descriptions.hpp"
#include "formats/commands.hpp"
#include "pipeline/ingest/command_client.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// Puts a facility file's edited descriptions in force, for as long as that takes.
class EditSender {
 public:
  static constexpr const char* kReportName = "descriptions";

  explicit EditSender(Env& env) : env_(env) {}

  /// It forgets the earlier edits.
  void send(const Cluster& cluster, std::vector<Edit> edits, std::optional<Pulse> at = {});
  size_t left() const;
  /// Adds the refusals to the problems, and a part whose state says what has taken effect.
  void add_to(Report& report) const;

 private:
  struct Sending {
    Edit edit;
    Command command;
    std::unique_ptr<CommandClient> client;
    Pending answer;
    std::optional<CommandReply> reply;
  };

  void attempt(Sending& sending);

  Env& env_;
  std::filesystem::path data_;
  std::list<Sending> sendings_;
};

}  // namespace halvard::cluster
