#pragma once

#include <functional>
#include <string>
#include <vector>

#include "gateway/feed.hpp"
#include "gateway/gallery.hpp"

namespace halvard::gateway {

/// All that viewers see of one instrument, on the thread that serves its WebSockets.
class Stage {
 public:
  /// Finds out why no frames come.
  using Diagnose =
      std::function<std::shared_ptr<void>(std::function<void(std::vector<std::string>)>)>;

  /// The state as sent to viewers. `beat` rises with every heartbeat, and `edition` whenever more
  /// has changed than the running totals.
  struct Bulletin {
    Bytes json;
    uint64_t beat = 0;
    uint64_t edition = 0;
  };

  Stage(Env& env, log::Client& log, const Instrument& instrument, Ask ask, Diagnose diagnose);

  /// Takes the studio's news.
  void set_standing(Standing standing);

  const Instrument& instrument() const { return instrument_; }
  Feed& feed() { return feed_; }
  Gallery& gallery() { return gallery_; }
  /// Asks the studio, for an answer that includes every frame that any gateway has shown by now.
  std::shared_ptr<void> ask(Question question, std::function<void(Answer)> done);

  // Calling any of the next three keeps the diagnosis of a stall going.

  /// Empty until the studio has caught up, or has been given time to.
  const Bulletin& bulletin();
  Json state();
  Json overview();

  void add_metrics(std::map<std::string, double>& metrics) const;

 private:
  struct Inquiry {
    Question question;
    std::function<void(Answer)> done;
    /// The feed's catching up, and then the studio's answering.
    std::shared_ptr<void> step;
    Pending patience;
  };

  void pass_on(Inquiry& inquiry);
  void be_patient(Inquiry& inquiry);
  Json describe_run() const;
  void beat();
  void beat_if_due();
  bool bins_behind() const;
  std::string signature() const;

  Env& env_;
  const Instrument& instrument_;
  Ask ask_;
  Diagnose diagnose_;
  Feed feed_;
  Gallery gallery_;
  Standing standing_;
  /// Whether the studio has caught up, so that its news is not of long ago.
  bool informed_ = false;
  std::vector<std::string> problems_;
  Bulletin bulletin_;
  std::string signature_;
  Instant started_;
  Instant last_beat_;
  Instant last_wanted_;
  Instant last_diagnosis_;
  Pending beating_;
  std::shared_ptr<void> diagnosing_;
};

}  // namespace halvard::gateway
