#pragma once

#include "platform/real_env.hpp"
#include "serve/api/question.hpp"
#include "serve/api/results.hpp"
#include "serve/gateway/shared_editor.hpp"
#include "serve/http/http.hpp"

namespace halvard::gateway {

/// Takes the results that users publish for one instrument's runs, and saves them in its catalogue.
class ResultDesk {
 public:
  /// `editor` outlives it.
  ResultDesk(shell::RealEnv& env, SharedEditor& editor, std::string instrument)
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
    Ask ask;
    Work asking;
    /// For the runs that it used.
    std::vector<Work> asking_more;
    size_t unanswered = 0;
    Pending step;
  };

  void parse(Errand& errand, const Answer& run);
  void look_at_uses(Errand& errand, const std::shared_ptr<Publication>& publication);
  void save(Errand& errand, Publication publication);

  shell::RealEnv& env_;
  SharedEditor& editor_;
  std::string instrument_;
};

}  // namespace halvard::gateway
