#pragma once

#include <map>

#include "cluster/access/cluster.hpp"
#include "model/instrument/makeup.hpp"
#include "pipeline/ingest/orders/command_client.hpp"

namespace halvard::cluster {

/// A process leaves this for its `halvard up` when it meets a makeup that it does not know.
void note_outgrown(const Cluster& cluster, const std::string& instrument);

/// Brings a host's copy of an instrument's makeups up to the log's, which alone decides them.
class MakeupLearner {
 public:
  using Keep = std::function<void(const std::string& instrument, const MakeupTexts&)>;

  /// `cluster` outlives it, and may change. `keep` is given texts that the host lacks.
  MakeupLearner(Env& env, const Cluster& cluster, Keep keep)
      : env_(env), cluster_(cluster), keep_(std::move(keep)) {}

  /// Asks an ingest, until one answers.
  void ask(const std::string& instrument);
  /// Does so wherever another host knows more makeups, given its number for each instrument.
  void compare(const std::map<std::string, uint32_t>& others);
  /// Does so for those of `note_outgrown`.
  void take_notes();
  /// How many answers are awaited.
  size_t left() const;
  /// The host's own copy, or null.
  const Instrument* find(const std::string& instrument) const;

 private:
  struct Question {
    std::unique_ptr<CommandClient> client;
    Pending step;
    bool answered = false;
  };

  void send(const std::string& instrument, Question& question);

  Env& env_;
  const Cluster& cluster_;
  Keep keep_;
  std::map<std::string, Question> questions_;
};

}  // namespace halvard::cluster
