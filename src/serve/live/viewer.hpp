#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "serve/api/limits.hpp"
#include "serve/live/live_state.hpp"

namespace halvard::gateway {

/// A WebSocket message on its way out.
struct Outgoing {
  Bytes body;
  /// A picture is binary, and its view's id goes before the body. Anything else is text.
  std::optional<uint32_t> picture_of;
};

/// The message that tells of a refusal: of one view, or of the whole connection.
Bytes error_message(std::optional<uint32_t> view, Status status, std::string_view cause);

/// The gateway's side of one subscribed WebSocket. Nothing queues here: whenever the socket can
/// take a message, `next` says which matters most.
class Viewer {
 public:
  /// `on_more` says that `next` may have something. It must not destroy the viewer.
  Viewer(Env& env, LiveState& live, Scope scope, Resumption from, double picture_bytes_per_s,
         std::function<void()> on_more);

  /// These two throw a `Refusal` if the connection should end.
  void receive(const Json& message);
  void check() const { cursor_.check(); }
  std::optional<Outgoing> next();

 private:
  enum class Turn : uint8_t { kWithinAllowance, kResting, kOwed };

  struct Watched {
    /// Until it has a subscription.
    std::optional<View> view;
    std::unique_ptr<SharedViews::Subscription> subscription;
    uint32_t unacknowledged = 0;
    Turn turn = Turn::kWithinAllowance;
  };

  void set_view(uint32_t id, const Json* json);
  std::optional<Outgoing> next_state();
  std::optional<Outgoing> next_picture();
  bool has_turn(Watched& watched);
  void end_rest();
  std::optional<Outgoing> picture_of(uint32_t id, Watched& watched);

  Env& env_;
  LiveState& live_;
  Scope scope_;
  Feed::Show show_ = live_.frames_for(scope_);
  std::function<void()> on_more_;
  Feed::Cursor cursor_;
  bool greeted_ = false;
  /// Its first state is no older than any that was shown before it came, or else says `stale`.
  bool confirmed_ = false;
  bool stale_ = false;
  uint64_t beat_ = 0;
  uint64_t version_ = 0;
  /// The last one that was sent.
  Bytes state_;
  std::map<uint32_t, Watched> views_;
  /// Views take turns, starting after this one.
  uint32_t last_view_ = 0;
  Allowance picture_bytes_;
  /// For large states in which only the running totals are new, so that they leave pictures room.
  Allowance state_bytes_;
  std::deque<Bytes> errors_;
  Pending resting_;
  std::shared_ptr<void> confirming_;
};

}  // namespace halvard::gateway
