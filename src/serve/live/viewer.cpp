#include "serve/live/viewer.hpp"

namespace halvard::gateway {
namespace {

constexpr uint32_t kPicturesAhead = 2;
constexpr size_t kMaxRepeatedStateBytes = 8 << 10;
constexpr size_t kMaxUnsentErrors = 1024;

Outgoing text_message(const Json& json) {
  return {.body = Bytes::copy_of(to_text(json))};
}

}  // namespace

Bytes error_message(std::optional<uint32_t> view, Status status, std::string_view cause) {
  return text_message({{"type", "error"},
                       {"id", view ? Json(*view) : Json()},
                       {"status", static_cast<int>(status)},
                       {"error", cause}})
      .body;
}

Viewer::Viewer(Env& env, LiveState& live, Scope scope, Resumption from, double picture_bytes_per_s,
               std::function<void()> on_more)
    : env_(env),
      live_(live),
      scope_(std::move(scope)),
      on_more_(std::move(on_more)),
      cursor_(live.feed(), from, [this] { on_more_(); }),
      picture_bytes_(picture_bytes_per_s, picture_bytes_per_s / 2),
      state_bytes_(picture_bytes_per_s / 4, picture_bytes_per_s / 8) {
  const auto go_on = [this](const std::string& doubt) {
    confirmed_ = true;
    stale_ = !doubt.empty();
    live_.renew_state_message();
    on_more_();
  };
  confirming_ = live.confirm(false, go_on, LiveState::Awaited::kRuns);
}

void Viewer::receive(const Json& message) {
  const Fields fields(message, "a message", {"type", "id", "view"});
  const auto type = fields.get<std::string>("type");
  if (type != "view" && type != "ack") {
    throw Refusal(Status::kBadRequest, "after 'subscribe', a message's type is 'view' or 'ack'");
  }
  const auto id = fields.get<uint32_t>("id");
  if (type == "ack") {
    const auto found = views_.find(id);
    if (found != views_.end() && found->second.unacknowledged > 0) --found->second.unacknowledged;
    return;
  }
  try {
    set_view(id, fields.find("view"));
  } catch (const Refusal& refusal) {
    if (errors_.size() >= kMaxUnsentErrors) throw;
    errors_.push_back(error_message(id, refusal.status(), refusal.what()));
  }
  // A viewer takes frames from two gateways and pictures from one. So each gateway starts with a
  // different half of the viewers, and all have the frame in half the time.
  cursor_.set_leading(!views_.empty());
}

void Viewer::set_view(uint32_t id, const Json* json) {
  views_.erase(id);
  if (json == nullptr) return;
  if (views_.size() >= kMaxViewsPerViewer) {
    throw Refusal(Status::kTooManyRequests, "a viewer may have {} views", kMaxViewsPerViewer);
  }
  views_.emplace(id, Watched{.view = parse_view(live_.instrument(), *json)});
}

std::optional<Outgoing> Viewer::next() {
  if (cursor_.number() && !std::exchange(greeted_, true)) {
    return text_message({{"type", "hello"}, {"seq", *cursor_.number()}});
  }
  if (cursor_.take_rewind())
    return text_message({{"type", "rewound"}, {"seq", cursor_.number().value_or(0)}});
  // A first state does not wait for a backlog of frames, as later ones do.
  if (beat_ == 0) {
    if (auto state_message = next_state()) return state_message;
  }
  if (auto frame = cursor_.take(show_)) return Outgoing{.body = std::move(*frame)};
  if (auto state_message = next_state()) return state_message;
  if (errors_.empty()) return next_picture();
  Outgoing error{.body = std::move(errors_.front())};
  errors_.pop_front();
  return error;
}

std::optional<Outgoing> Viewer::next_state() {
  if (!confirmed_ || beat_ == live_.beat_number() || !live_.knows_runs_for(scope_))
    return std::nullopt;
  const LiveState::StateMessage state_message = live_.state_message(scope_);
  beat_ = state_message.beat;
  if (std::exchange(stale_, false)) {
    Json state = live_.state(scope_);
    state["stale"] = true;
    return text_message(state);
  }
  const bool changed = std::exchange(version_, state_message.version) != state_message.version;
  const Bytes& json = state_message.json;
  const bool sent = changed || json.size() <= kMaxRepeatedStateBytes ||
                    (json.text() != state_.text() &&
                     state_bytes_.take(env_.now(), static_cast<double>(json.size())));
  return sent ? Outgoing{state_ = json} : text_message({{"type", "beat"}});
}

std::optional<Outgoing> Viewer::next_picture() {
  // A gateway that is behind what the viewer has seen elsewhere shows it nothing.
  const Feed& feed = live_.feed();
  if (!feed.located() || cursor_.in_doubt()) return std::nullopt;
  auto view = views_.upper_bound(last_view_);
  for (size_t tried = 0; tried < views_.size(); ++tried, ++view) {
    if (view == views_.end()) view = views_.begin();
    const uint32_t id = view->first;
    try {
      if (auto picture = picture_of(id, view->second)) {
        last_view_ = id;
        return picture;
      }
    } catch (const Refusal& refusal) {
      views_.erase(view);
      return Outgoing{error_message(id, refusal.status(), refusal.what())};
    }
  }
  return std::nullopt;
}

// A picture that was painted during a rest would be old at its end. And each view that has rested
// gets one picture, or the quickest to be painted would use up every allowance.
bool Viewer::has_turn(Watched& watched) {
  if (watched.turn == Turn::kOwed) return true;
  if (const Duration wait = picture_bytes_.wait(env_.now()); wait > Duration{}) {
    if (!resting_.waiting()) resting_ = env_.after(wait, [this] { end_rest(); });
    watched.turn = Turn::kResting;
    return false;
  }
  return watched.turn != Turn::kResting;
}

void Viewer::end_rest() {
  if (const Duration wait = picture_bytes_.wait(env_.now()); wait > Duration{}) {
    resting_ = env_.after(wait, [this] { end_rest(); });
    return;
  }
  for (auto& [id, watched] : views_) {
    if (watched.turn != Turn::kResting) continue;
    watched.turn = Turn::kOwed;
    watched.subscription->raise_floor(live_.feed().newest());
  }
  on_more_();
}

std::optional<Outgoing> Viewer::picture_of(uint32_t id, Watched& watched) {
  if (watched.unacknowledged >= kPicturesAhead) return std::nullopt;
  const uint64_t newest = live_.feed().newest();
  if (auto view = std::exchange(watched.view, std::nullopt)) {
    watched.subscription = std::make_unique<SharedViews::Subscription>(
        live_.shared_views(), std::move(*view), scope_, newest, on_more_);
  }
  if (!has_turn(watched)) return std::nullopt;
  const Answer* answer = watched.subscription->peek(newest);
  if (answer == nullptr || answer->seq > cursor_.position()) return std::nullopt;
  if (answer->status != Status::kOk) {
    watched.subscription->pop();
    return Outgoing{error_message(id, answer->status, answer->body.text())};
  }
  picture_bytes_.charge(env_.now(), static_cast<double>(answer->body.size()));
  watched.turn = Turn::kWithinAllowance;
  watched.subscription->pop();
  ++watched.unacknowledged;
  return Outgoing{answer->body, id};
}

}  // namespace halvard::gateway
