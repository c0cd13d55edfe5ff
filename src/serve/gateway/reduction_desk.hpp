#pragma once

#include "platform/real_env.hpp"
#include "serve/api/question.hpp"
#include "serve/api/reductions.hpp"
#include "serve/gateway/shared_editor.hpp"
#include "serve/http/http.hpp"

namespace halvard::gateway {

/// Takes the orders to reduce one instrument's runs, and saves them in its catalogue.
class ReductionDesk {
 public:
  /// `editor` outlives it.
  ReductionDesk(shell::RealEnv& env, SharedEditor& editor,
                std::shared_ptr<const Instrument> instrument)
      : env_(env), editor_(editor), instrument_(std::move(instrument)) {}

  /// `giver` may steer. It may throw a `Refusal`.
  Work take(const Ask& ask, RunId run, const Request& request, const std::string& giver,
            Respond respond);

 private:
  struct Errand {
    RunId run = kNoRun;
    std::string giver;
    std::shared_ptr<const std::string> body;
    Respond respond;
    std::shared_ptr<void> admitted;
    Work asking;
    Pending step;
  };

  void parse(Errand& errand, const Answer& run);
  void save(Errand& errand, ReductionCommand command);

  shell::RealEnv& env_;
  SharedEditor& editor_;
  std::shared_ptr<const Instrument> instrument_;
};

}  // namespace halvard::gateway
