#pragma once

#include "cluster/access/cluster.hpp"
#include "pipeline/catalogue/editor.hpp"
#include "platform/real_env.hpp"
#include "serve/api/question.hpp"
#include "serve/api/reductions.hpp"
#include "serve/http/http.hpp"

namespace halvard::gateway {

/// Takes the orders to reduce one instrument's runs, and saves them in its catalogue.
class ReductionDesk {
 public:
  /// `cluster` outlives it.
  ReductionDesk(shell::RealEnv& env, const cluster::Cluster& cluster,
                std::shared_ptr<const Instrument> instrument, Ask ask)
      : env_(env), cluster_(cluster), instrument_(std::move(instrument)), ask_(std::move(ask)) {}

  /// The path ends in the run. `giver` may steer. It may throw a `Refusal`.
  Work take(const Request& request, const std::string& giver, Respond respond);

 private:
  struct Errand {
    RunId run = kNoRun;
    std::string giver;
    std::shared_ptr<const std::string> body;
    Respond respond;
    Work asking;
    Pending step;
  };

  void parse(Errand& errand, const Answer& run);
  void save(Errand& errand, ReductionCommand command);

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  std::shared_ptr<const Instrument> instrument_;
  Ask ask_;
  /// Null until the first order.
  std::unique_ptr<log::Client> log_;
  std::unique_ptr<catalogue::Editor> editor_;
  /// Each order that the editor has yet to save holds a copy.
  std::shared_ptr<bool> unsaved_ = std::make_shared<bool>();
};

}  // namespace halvard::gateway
