#pragma once

#include <functional>
#include <string>
#include <vector>

#include "gateway/feed.hpp"
#include "gateway/gallery.hpp"
#include "gateway/order_feed.hpp"
#include "gateway/stall.hpp"

namespace halvard::gateway {

/// All that viewers see of one instrument, on the thread that serves its WebSockets.
class Stage {
 public:
  /// Surveys the processes that could be why no frames come.
  using Diagnose = std::function<std::shared_ptr<void>(std::function<void(cluster::Survey)>)>;

  /// The state as sent to viewers. `beat` rises with every heartbeat, and `edition` whenever more
  /// has changed than the running totals.
  struct Bulletin {
    Bytes json;
    uint64_t beat = 0;
    uint64_t edition = 0;
  };

  /// What `confirm` waits for: each includes the one before.
  enum class Awaited : uint8_t { kFrames, kOrders, kRuns };

  Stage(Env& env, log::Client& log, const Instrument& instrument, Ask ask, Diagnose diagnose);

  /// From now on, answers include the commands that were answered before they were asked for.
  /// `on_orders` must pass them to the studio, ahead of any later question.
  void follow_orders(log::Client& log, std::function<void(const Orders&)> on_orders);
  /// Takes the studio's news.
  void set_standing(Standing standing);

  const Instrument& instrument() const { return instrument_; }
  Feed& feed() { return feed_; }
  Gallery& gallery() { return gallery_; }
  /// Calls back once the feed has every frame that any gateway has shown by now, or else with the
  /// cause of its doubt. If `stale` will do, it calls back from inside this call.
  std::shared_ptr<void> confirm(bool stale, std::function<void(std::string doubt)> done,
                                Awaited awaited = Awaited::kFrames);
  /// Asks the studio, after `confirm`.
  std::shared_ptr<void> ask(Question question, std::function<void(Answer)> done);

  // Calling any of the next three keeps the diagnosis of a stall going.

  /// Empty until the studio has caught up, or has been given time to.
  const Bulletin& bulletin();
  Json state();
  Json overview();

  void add_metrics(std::map<std::string, double>& metrics) const;

 private:
  std::string explain_doubt();
  const Orders& orders() const;
  Json describe_run() const;
  void beat();
  void on_frame();
  Symptoms symptoms() const;
  std::vector<std::string> problems() const;
  bool bins_behind() const;
  std::string signature() const;

  Env& env_;
  const Instrument& instrument_;
  Ask ask_;
  Diagnose diagnose_;
  Feed feed_;
  std::optional<OrderFeed> orders_;
  Gallery gallery_;
  Standing standing_;
  /// Whether the studio has caught up, so that its news is not of long ago.
  bool informed_ = false;
  /// Why the instrument is not live.
  std::optional<std::string> stall_;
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
