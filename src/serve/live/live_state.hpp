#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "serve/live/feed.hpp"
#include "serve/live/order_feed.hpp"
#include "serve/live/run_owners.hpp"
#include "serve/live/shared_views.hpp"
#include "serve/live/stall.hpp"

namespace halvard::gateway {

/// All that viewers see of one instrument, on the thread that serves its WebSockets.
class LiveState {
 public:
  /// Surveys the processes that could be why no frames come.
  using Diagnose = std::function<std::shared_ptr<void>(std::function<void(cluster::Survey)>)>;

  /// The state as sent to viewers. `beat` rises with every heartbeat, and `version` whenever more
  /// has changed than the running totals.
  struct StateMessage {
    Bytes json;
    uint64_t beat = 0;
    uint64_t version = 0;
  };

  /// What `confirm` waits for: each includes the one before. After `kRuns`, the state's run has
  /// all the frames and commands that were confirmed.
  enum class Awaited : uint8_t { kFrames, kOrders, kRuns };

  LiveState(Env& env, log::Client& log, const Instrument& instrument, Ask ask, Diagnose diagnose);

  /// From now on, answers include the commands that were answered before they were asked for.
  /// `on_orders` must pass them to the query engine, ahead of any later question.
  void follow_orders(log::Client& log, std::function<void(const Orders&)> on_orders);
  /// Takes the query engine's news.
  void set_status(EngineStatus status);

  const Instrument& instrument() const { return instrument_; }
  Feed& feed() { return feed_; }
  SharedViews& shared_views() { return shared_views_; }
  RunOwners& owners() { return owners_; }
  /// Every frame goes to a caller through this. It outlives the result.
  Feed::Show frames_for(const Scope& scope);
  /// Calls back once the feed has every frame that any gateway has shown by now, or else with the
  /// cause of its doubt. If `stale` will do, it calls back from inside this call.
  std::shared_ptr<void> confirm(bool stale, std::function<void(std::string doubt)> done,
                                Awaited awaited = Awaited::kFrames);
  /// As `confirm` of the runs, and then waits until it `knows_runs_for` the scope.
  std::shared_ptr<void> confirm_runs(const Scope& scope, std::function<void(std::string)> done);
  /// Asks the query engine, after `confirm`. It waits for the newest frame's bins only while the
  /// frame stream moves.
  std::shared_ptr<void> ask(Question question, std::function<void(Answer)> done);

  /// As last ordered, as far as it knows.
  const Settings& settings() const { return orders().settings_or(*status_.settings); }
  /// Gives them with their tables' values, after `confirm`.
  std::shared_ptr<void> fetch_settings(std::function<void(FetchedSettings)> done);

  // Asking for the state or the overview keeps the diagnosis of a stall going.

  /// Empty until the query engine has caught up, or has been given time to.
  StateMessage state_message(const Scope& scope);
  uint64_t beat_number() const { return state_message_.beat; }
  /// The message may be half a second old. This is for a viewer that must not go back in time.
  void renew_state_message() { state_texts_.clear(); }
  /// Whether it knows who may see the runs that the state names. Until then they are left out.
  bool knows_runs_for(const Scope& scope);
  Json state(const Scope& scope);
  Json overview(const Scope& scope);

  void add_metrics(std::map<std::string, double>& metrics) const;

 private:
  class Asking;

  /// Calls `done` once the status includes every frame that the feed has now.
  std::shared_ptr<void> await_status(std::function<void()> done);
  void end_status_waits();
  std::string explain_doubt(bool log_has_answered);
  const Orders& orders() const;
  /// `kNoRun` unless the scope is known to see it.
  RunId if_seen(const Scope& scope, RunId run);
  RunId current_run() const { return status_.run ? status_.run->plan.id : kNoRun; }
  Json describe_run(const Scope& scope);
  void beat();
  void on_frame();
  Symptoms symptoms() const;
  std::vector<std::string> problems() const;
  bool is_live() const;
  /// When the query engine should have the oldest frame that it lacks.
  std::optional<Instant> bins_due() const;
  bool bins_behind() const;
  void watch_bins();
  std::string signature() const;

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  Ask ask_;
  Diagnose diagnose_;
  Feed feed_;
  std::optional<OrderFeed> orders_;
  SharedViews shared_views_;
  RunOwners owners_;
  EngineStatus status_;
  /// By the frame that each waits for, and then in the order of beginning.
  std::map<std::pair<uint64_t, uint64_t>, std::function<void()>> status_waits_;
  uint64_t status_waits_begun_ = 0;
  /// Whether the query engine has caught up, so that its news is not of long ago.
  bool informed_ = false;
  /// Why the instrument is not live.
  std::optional<std::string> stall_;
  std::vector<std::string> silent_mergers_;
  /// It was live, and whether it is now idle or stalled is still being found out.
  bool undecided_ = false;
  /// Without its JSON.
  StateMessage state_message_;
  /// That JSON, by whether it is for a limited scope, and the run and last run that it shows.
  std::map<std::tuple<bool, RunId, RunId>, Bytes> state_texts_;
  std::string signature_;
  Instant started_;
  Instant last_beat_;
  Instant last_wanted_;
  Instant last_diagnosis_;
  Pending beating_;
  Pending watching_bins_;
  std::shared_ptr<void> diagnosing_;
};

}  // namespace halvard::gateway
