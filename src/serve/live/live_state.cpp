#include "serve/live/live_state.hpp"

#include <ranges>

#include "pipeline/ingest/orders/saved_description.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/orders.hpp"
#include "serve/live/withheld_frame.hpp"

namespace halvard::gateway {
namespace {

constexpr Duration kHeartbeat = 500ms;
/// While frames flow, a heartbeat goes out straight after one, so that it never delays the next.
constexpr Duration kEarlyHeartbeat = 350ms;
constexpr Duration kInterest = 5s;
constexpr Duration kDiagnosisInterval = 900ms;
/// A frame that the query engine has not taken in after this long shows that it is held up. Viewers
/// then get the next picture from their other gateway.
constexpr Duration kBinsPatience = 100ms;
constexpr Duration kStartTime = 1s;
/// How long a request waits for the log. While no frames come, that is within a client's first try.
constexpr Duration kSurveyPatience = 400ms;
constexpr Duration kLiveSurveyPatience = 1s;
/// How long it waits while no further frame's bins are saved.
constexpr Duration kSavingPatience = 1200ms;

}  // namespace

LiveState::LiveState(Env& env, log::Client& log, const Instrument& instrument, Ask ask,
                     Diagnose diagnose)
    : env_(env),
      log_(log),
      instrument_(instrument),
      ask_(ask),
      diagnose_(std::move(diagnose)),
      feed_(env, log, instrument, [this] { on_frame(); }),
      shared_views_(ask),
      owners_(env, std::move(ask), [this] { feed_.wake_all(); }),
      status_{.settings = std::make_shared<const Settings>(instrument.settings)},
      started_(env.now()) {
  beating_ = env_.after(kHeartbeat, [this] { beat(); });
}

void LiveState::follow_orders(log::Client& log, std::function<void(const Orders&)> on_orders) {
  orders_.emplace(env_, log, instrument_, [this, on_orders = std::move(on_orders)] {
    on_orders(orders());
    if (informed_ && signature() != signature_) beat();
  });
}

const Orders& LiveState::orders() const {
  static const Orders kNone;
  return orders_ ? orders_->orders() : kNone;
}

std::shared_ptr<void> LiveState::confirm(bool stale, std::function<void(std::string)> done,
                                         Awaited awaited) {
  if (stale) {
    done({});
    return nullptr;
  }
  struct Race {
    std::shared_ptr<void> catching_up;
    std::shared_ptr<void> ordering;
    std::shared_ptr<void> summing;
    int unfinished = 1;
    Pending deadline;
  };
  const auto race = std::make_shared<Race>();
  const auto finish = [&race = *race, done = std::move(done)](std::string doubt) {
    race = {};
    done(std::move(doubt));
  };
  const auto arrive = [&race = *race, finish] {
    if (--race.unfinished == 0) finish({});
  };
  race->catching_up = feed_.catch_up([this, &race = *race, awaited, arrive] {
    if (awaited != Awaited::kRuns || (informed_ && status_.runs_seq >= feed_.newest()))
      return arrive();
    race.summing = await_status(arrive);
  });
  if (orders_ && awaited != Awaited::kFrames) {
    ++race->unfinished;
    race->ordering = orders_->catch_up(awaited == Awaited::kRuns, arrive);
  }
  race->deadline =
      env_.after(feed_.live() ? kLiveSurveyPatience : kSurveyPatience,
                 [this, &race = *race, finish] { finish(explain_doubt(race.summing != nullptr)); });
  return race;
}

std::shared_ptr<void> LiveState::confirm_runs(const Scope& scope,
                                              std::function<void(std::string)> done) {
  const auto steps = std::make_shared<std::array<std::shared_ptr<void>, 2>>();
  const auto go_on = [this, scope, &knowing = steps->back(),
                      done = std::move(done)](const std::string& doubt) {
    auto waiting = owners_.until([this, scope, doubt, done] {
      const bool is_over = !doubt.empty() || knows_runs_for(scope);
      if (is_over) done(doubt);
      return is_over;
    });
    if (waiting) knowing = std::move(waiting);
  };
  steps->front() = confirm(false, go_on, Awaited::kRuns);
  return steps;
}

std::shared_ptr<void> LiveState::await_status(std::function<void()> done) {
  const std::pair key(feed_.newest(), ++status_waits_begun_);
  status_waits_[key] = std::move(done);
  return {this, [this, key](void* /*self*/) { status_waits_.erase(key); }};
}

void LiveState::end_status_waits() {
  while (!status_waits_.empty() && status_waits_.begin()->first.first <= status_.runs_seq)
    status_waits_.extract(status_waits_.begin()).mapped()();
}

std::shared_ptr<void> LiveState::fetch_settings(std::function<void(FetchedSettings)> done) {
  const auto steps = std::make_shared<std::array<std::shared_ptr<void>, 2>>();
  const auto fetch = [this, &fetching = steps->back(),
                      done = std::move(done)](const std::string& /*doubt*/) {
    if (!lacks_values(settings().revision.parts)) return done({settings()});
    const auto finish = [done, settings = settings()](Parts parts) {
      FetchedSettings fetched{settings};
      fetched.settings.revision.parts = std::move(parts);
      done(std::move(fetched));
    };
    fetching = fetch_tables(log_, instrument_.stream_of(kTimingSource), settings().revision.parts,
                            finish, [done](const std::string& cause) { done({.failure = cause}); });
  };
  steps->front() = confirm(false, fetch, Awaited::kOrders);
  return steps;
}

std::string LiveState::explain_doubt(bool log_has_answered) {
  last_wanted_ = env_.now();
  if (orders_ && orders_->is_outgrown()) {
    return fmt::format(
        "the banks or sources of {} have changed, and `halvard up` has yet to replace this gateway",
        instrument_.name);
  }
  const std::string cause =
      log_has_answered
          ? fmt::format("this gateway has yet to add up the newest frames of {}", instrument_.name)
          : fmt::format("the log cannot tell this gateway which frame of {} is the newest",
                        instrument_.name);
  return fmt::format("{}, so only a stale answer can be had{}{}", cause, stall_ ? ". " : "",
                     stall_.value_or(""));
}

class LiveState::Asking {
 public:
  Asking(LiveState& live, Question question, std::function<void(Answer)> done)
      : live_(live), question_(std::move(question)), done_(std::move(done)) {
    confirming_ =
        live.confirm(question_.stale, std::bind_front(&Asking::begin, this), Awaited::kOrders);
  }

 private:
  void begin(std::string doubt) {
    const Feed& feed = live_.feed_;
    question_.seq = std::max(question_.seq, question_.stale ? feed.newest_saved() : feed.newest());
    question_.requested = true;
    if (!question_.stale) question_.runs_end = live_.orders().ordered.runs_end;
    if (doubt.empty()) watch_saving();
    pass_on(std::move(doubt));
  }

  void pass_on(std::string doubt) {
    question_.doubt = std::move(doubt);
    asking_ = live_.ask_(question_, [this](Answer answer) {
      watching_.cancel();
      std::exchange(done_, {})(std::move(answer));
    });
  }

  void watch_saving() {
    const uint64_t saved = live_.feed_.newest_saved();
    if (saved >= question_.seq) return;
    watching_ = live_.env_.after(kSavingPatience, [this, saved] {
      if (live_.feed_.newest_saved() > saved) return watch_saving();
      pass_on(fmt::format(
          "the bins of frames of {} that have been shown are not saved yet, so only a stale answer "
          "can be had. If this lasts, `halvard status` says what they wait for",
          live_.instrument_.name));
    });
  }

  LiveState& live_;
  Question question_;
  std::function<void(Answer)> done_;
  std::shared_ptr<void> confirming_;
  std::shared_ptr<void> asking_;
  Pending watching_;
};

std::shared_ptr<void> LiveState::ask(Question question, std::function<void(Answer)> done) {
  return std::make_shared<Asking>(*this, std::move(question), std::move(done));
}

void LiveState::set_status(EngineStatus status) {
  informed_ = informed_ || (feed_.located() && status.seq >= *feed_.located());
  if (!informed_) return;
  status_ = std::move(status);
  if (status_.run) owners_.note(status_.run->plan);
  watch_bins();
  if (signature() != signature_) beat();
  if (orders_) orders_->set_in_frame_state(status_.timing_next);
  end_status_waits();
}

// Without a cause it would pass for idle.
bool LiveState::is_live() const {
  return feed_.live() || (undecided_ && !stall_);
}

std::optional<Instant> LiveState::bins_due() const {
  const auto& recent = feed_.recent();
  const auto next = std::ranges::upper_bound(recent, status_.seq, {}, &Feed::Summary::seq);
  return next != recent.end() ? std::optional(next->arrived + kBinsPatience) : std::nullopt;
}

bool LiveState::bins_behind() const {
  return !informed_ || env_.now() >= bins_due().value_or(Instant::max());
}

void LiveState::watch_bins() {
  const std::optional<Instant> due = bins_due();
  if (!due || bins_behind()) return;
  watching_bins_ = env_.after(*due - env_.now(), [this] {
    if (bins_behind()) beat();
  });
}

std::string LiveState::signature() const {
  const Ordered& ordered = orders().ordered;
  const RunPlan plan = status_.run ? status_.run->plan : RunPlan();
  return fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", ordered.settings_version,
                     ordered.mask_version, ordered.planned.size(), era_of(orders().at), informed_,
                     bins_behind(), feed_.live(), is_live(), status_.settings->version,
                     status_.last_run, plan.id, plan.held, plan.end.value_or(Pulse()),
                     plan.end && *plan.end <= status_.published, plan.stopped_by, status_.no_start,
                     fmt::join(problems(), " "));
}

void LiveState::on_frame() {
  watch_bins();
  if (!feed_.live() && feed_.located() && feed_.pulses_overdue()) {
    // A survey may find a deeper cause, and must find out when this one is over.
    last_wanted_ = env_.now();
    if (!stall_) stall_ = explain_overdue_pulses();
  }
  if (env_.now() - last_beat_ >= kEarlyHeartbeat || (feed_.live() && stall_)) beat();
}

Symptoms LiveState::symptoms() const {
  const Duration waited = static_cast<int64_t>(status_.open_windows) * instrument_.window_period();
  const bool long_wait = !feed_.live() || waited > feed_.patience();
  return {feed_.pulses_overdue(), long_wait ? status_.missing : std::vector<std::string>()};
}

std::vector<std::string> LiveState::problems() const {
  if (!feed_.live()) return stall_ ? std::vector{*stall_} : std::vector<std::string>();
  const std::vector<std::string> missing = symptoms().missing;
  return missing.empty() ? std::vector<std::string>()
                         : std::vector{explain_missing(missing, silent_mergers_)};
}

void LiveState::beat() {
  last_beat_ = env_.now();
  beating_ = env_.after(kHeartbeat, [this] { beat(); });
  if (feed_.live()) stall_.reset();
  if (feed_.live() && (instrument_.processes.mergers == 0 || symptoms().missing.empty())) {
    silent_mergers_.clear();
    diagnosing_.reset();
  } else if (last_beat_ - last_wanted_ < kInterest && !diagnosing_ &&
             last_beat_ - last_diagnosis_ > kDiagnosisInterval) {
    last_diagnosis_ = last_beat_;
    diagnosing_ = diagnose_([this](const cluster::Survey& found) {
      silent_mergers_ = silent_mergers(found);
      if (!feed_.live()) stall_ = explain_stall(found, symptoms());
      undecided_ = feed_.live();
      diagnosing_.reset();
    });
  }
  undecided_ = feed_.live() || (undecided_ && diagnosing_);
  if (!informed_ && last_beat_ - started_ < kStartTime) return;
  std::string now = signature();
  if (std::exchange(signature_, now) != now) ++state_message_.version;
  ++state_message_.beat;
  state_texts_.clear();
  feed_.wake_all();
}

Feed::Show LiveState::frames_for(const Scope& scope) {
  return [this, scope](const Feed::Summary& frame) -> std::optional<Bytes> {
    const std::optional<bool> sees = owners_.sees(scope, frame.run);
    if (!sees) return std::nullopt;
    if (*sees && scope.is_limited() && !frame.late.empty()) {
      const RunOwner* const owner = owners_.find(scope, frame.run);
      if (owner == nullptr) return std::nullopt;
      return with_late_events_of(owner->pulses, frame.json, frame.late);
    }
    if (*sees) return frame.json;
    // Between runs, the sensors are shown to whoever had the last run.
    const bool is_first_pause = informed_ && feed_.is_of_first_pause(frame);
    const RunId last = is_first_pause ? status_.last_run : frame.follows;
    bool keeps_sensors = is_first_pause && last == kNoRun;
    if (frame.run == kNoRun && last != kNoRun) {
      const RunOwner* const owner = owners_.find(scope, last);
      if (owner == nullptr) return std::nullopt;
      keeps_sensors = scope.owns(*owner);
    }
    Bytes& withheld = frame.withheld.at(keeps_sensors ? 1 : 0);
    if (withheld.empty()) withheld = withhold(frame.json, keeps_sensors);
    return withheld;
  };
}

RunId LiveState::if_seen(const Scope& scope, RunId run) {
  return owners_.sees(scope, run).value_or(false) ? run : kNoRun;
}

bool LiveState::knows_runs_for(const Scope& scope) {
  const bool knows_last = owners_.sees(scope, status_.last_run).has_value();
  return owners_.sees(scope, current_run()).has_value() && knows_last;
}

LiveState::StateMessage LiveState::state_message(const Scope& scope) {
  StateMessage message = state_message_;
  if (message.beat == 0) return message;
  Bytes& text = state_texts_[{scope.is_limited(), if_seen(scope, current_run()),
                              if_seen(scope, status_.last_run)}];
  if (text.empty()) text = Bytes::copy_of(to_text(state(scope)));
  message.json = text;
  return message;
}

Json LiveState::describe_run(const Scope& scope) {
  if (!status_.run || if_seen(scope, current_run()) == kNoRun) return {};
  Json run = describe(instrument_, *status_.run, status_.published);
  run["waiting_for"] = status_.awaited;
  return run;
}

Json LiveState::state(const Scope& scope) {
  last_wanted_ = env_.now();
  const Settings& settings = this->settings();
  Json pending = Json::array();
  for (const PlannedChange& change : orders().ordered.planned) {
    pending.push_back({{"at", change.pulse_id},
                       {"command", command_name(static_cast<Command::Kind>(change.kind))},
                       {"name", change.name.empty() ? Json() : Json(change.name)},
                       {"by", scope.is_limited() && change.by != "motor" ? "someone" : change.by}});
    if (change.awaits_pulse) pending.back()["awaits_pulse"] = true;
  }
  Json histograms = Json::array();
  for (const HistogramSpec& spec : settings.histograms) {
    histograms.push_back(describe(instrument_, spec));
  }
  std::vector<std::string> causes = problems();
  if (!informed_ && causes.empty()) {
    causes.emplace_back("This gateway is still catching up with the frames.");
  }
  Json next_window;
  if (informed_)
    next_window = {{"era", era_of(status_.published)}, {"first_pulse", id_of(status_.published)}};
  // The viewer client reads the first two keys by their order.
  Json state{{"type", "state"},
             {"behind", bins_behind()},
             {"live", is_live()},
             {"problems", std::move(causes)},
             {"run", describe_run(scope)},
             {"last_run", run_or_null(if_seen(scope, status_.last_run))},
             {"histograms", std::move(histograms)},
             {"mask", describe(settings.mask)},
             {"veto_mask", settings.veto_mask},
             {"mask_version", orders().ordered.mask_version},
             {"description_version", settings.revision.version},
             {"pending", std::move(pending)},
             {"era", era_of(orders().at)},
             {"next_window", std::move(next_window)}};
  if (!status_.no_start.empty()) state["no_start"] = status_.no_start;
  if (scope.is_limited()) state["withheld"] = status_.run && state["run"].is_null();
  return state;
}

Json LiveState::overview(const Scope& scope) {
  const Instant now = last_wanted_ = env_.now();
  std::map<Pulse, const Feed::Summary*, std::greater<>> windows;
  for (const Feed::Summary& summary : feed_.recent() | std::views::reverse) {
    if (now - summary.arrived > 10s) break;
    windows.emplace(summary.begin, &summary);
  }
  double complete = 0;
  double seconds = 0;
  double events = 0;
  const Json run = describe_run(scope);
  bool sees_all = !scope.is_limited() || !run.is_null();
  double charge_uah = 0;
  for (const Feed::Summary* window : windows | std::views::values) {
    complete += window->complete ? 1 : 0;
    // Windows of skipped IDs add no time, so those before them may be from long ago.
    const bool old = windows.begin()->second->arrived - window->arrived > 1s;
    if (seconds > 0.999 || old || !feed_.live()) continue;
    seconds += static_cast<double>(window->pulses) / instrument_.pulse_hz;
    events += static_cast<double>(window->events);
    sees_all = sees_all && owners_.sees(scope, window->run).value_or(false);
    charge_uah += window->charge_uah;
  }
  return {{"name", instrument_.name},
          {"run", run},
          {"live", is_live()},
          {"events_per_s", sees_all ? Json(seconds > 0 ? events / seconds : 0) : Json()},
          {"beam_ua", seconds > 0 ? charge_uah * 3600 / seconds : 0},
          {"complete_share", windows.empty() ? 1 : complete / static_cast<double>(windows.size())},
          {"problems", problems()}};
}

void LiveState::add_metrics(std::map<std::string, double>& metrics) const {
  const uint64_t newest = feed_.newest();
  metrics["gateway_seq"] = static_cast<double>(feed_.newest_number());
  metrics["gateway_bins_behind_frames"] =
      static_cast<double>(newest - std::min(newest, status_.seq));
  metrics["gateway_views"] = static_cast<double>(shared_views_.views());
  metrics["gateway_pictures_painted_total"] = static_cast<double>(shared_views_.painted());
  metrics["gateway_window_bytes"] = static_cast<double>(status_.window_bytes);
  metrics["gateway_sum_bytes"] = static_cast<double>(status_.sum_bytes);
}

}  // namespace halvard::gateway
