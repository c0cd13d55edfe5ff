#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include <array>

#include "serve/http/session.hpp"
#include "serve/live/viewer.hpp"

namespace halvard::gateway {
namespace {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;

/// How often a viewer's token, and whether it is stuck, are looked at.
constexpr Duration kCheckInterval = 1s;

class LiveSession final : public Session {
 public:
  LiveSession(SessionGroup& group, client::Stream stream, Caller caller, LiveState& live)
      : Session(group), socket_(std::move(stream)), caller_(std::move(caller)), live_(live) {
    socket_.read_message_max(kMaxSocketMessageBytes);
    socket_.auto_fragment(false);
    ++traffic().viewers;
  }

  void start(const HttpRequest& request) {
    if (!caller_.own_user && !group().site.is_valid(caller_.token)) count_as_stranger();
    close_after(kSubscribeTime);
    socket_.async_accept(request, then([this] { read(); }));
  }

 private:
  void release() override {
    socket_.next_layer().close();
    viewer_.reset();
    --traffic().viewers;
  }

  void read() {
    inbox_.clear();
    socket_.async_read(inbox_, then([this] { on_read(); }));
  }

  void on_read() {
    const auto data = inbox_.cdata();
    if (!ending_) metered([&] { receive({static_cast<const char*>(data.data()), data.size()}); });
    after_rest([this] { read(); });
  }

  void receive(std::string_view text) {
    try {
      if (free_messages_ > 0) {
        --free_messages_;
      } else if (!messages_.take(group().env.now())) {
        throw Refusal(Status::kTooManyRequests, "over {} messages a second", kRequestsPerSecond);
      }
      const Json message = parse_json(text);
      viewer_ ? viewer_->receive(message) : subscribe(message);
    } catch (const Refusal& refusal) {
      end(refusal);
    }
    pump();
  }

  void subscribe(const Json& message) {
    if (!message.is_object() || message.value("type", Json()) != "subscribe") {
      throw Refusal(Status::kBadRequest, "the first message must have the type 'subscribe'");
    }
    const Fields fields(message, "subscribe", {"type", "token", "after", "mark", "bytes_per_s"});
    caller_.token = fields.get("token", caller_.token);
    Scope scope = group().site.require(Right::kWatch, caller_, live_.instrument());
    charge_to(caller_.token);
    recognise();
    const double bytes_per_s = fields.get("bytes_per_s", kPictureBytesPerSecond);
    if (bytes_per_s <= 0) throw Refusal(Status::kBadRequest, "'bytes_per_s' must be above 0");
    viewer_.emplace(group().env, live_, std::move(scope), Resumption::from(fields), bytes_per_s,
                    [this] { pump(); });
    stay_open();
  }

  /// The viewer is kept until the connection closes, because this may run inside its callback.
  void end(const Refusal& refusal) {
    ending_ = true;
    last_message_ = Outgoing{error_message(std::nullopt, refusal.status(), refusal.what())};
    ++traffic().refused;
    close_after(1s);
  }

  void check(Instant now) {
    checked_ = now;
    const uint64_t taken =
        sending_ ? bytes_taken(socket_.next_layer().next_layer().native_handle()) : taken_;
    if (std::exchange(taken_, taken) != taken) moved_at_ = now;
    if (sending_ && now - moved_at_ > kStuckTime) return close_after(0s);
    try {
      group().site.require(Right::kWatch, caller_, live_.instrument());
      if (viewer_) viewer_->check();
    } catch (const Refusal& refusal) {
      end(refusal);
    }
  }

  void pump() {
    const Instant now = group().env.now();
    if (!ending_ && now - checked_ > kCheckInterval) check(now);
    if (sending_) return;
    sending_ = ending_ ? std::exchange(last_message_, std::nullopt) : viewer_->next();
    if (!sending_) return;
    moved_at_ = now;
    const std::optional<uint32_t>& view = sending_->picture_of;
    const std::array buffers{asio::const_buffer(view ? &*view : nullptr, view ? sizeof *view : 0),
                             asio::const_buffer(sending_->body.data(), sending_->body.size())};
    traffic().sent_bytes += asio::buffer_size(buffers);
    if (view) ++free_messages_;
    socket_.binary(view.has_value());
    socket_.async_write(buffers, then([this] { on_sent(); }));
  }

  void on_sent() {
    sending_.reset();
    if (!ending_ || last_message_) return pump();
    socket_.async_close(websocket::close_code::policy_error, then([this] { close(); }));
  }

  websocket::stream<client::Stream, false> socket_;
  Caller caller_;
  LiveState& live_;
  boost::beast::flat_buffer inbox_;
  Allowance messages_{kRequestsPerSecond, kRequestsPerSecond};
  /// One for each picture's acknowledgement.
  size_t free_messages_ = 0;
  std::optional<Viewer> viewer_;
  std::optional<Outgoing> sending_;
  /// When `sending_` was begun, or the peer was last seen to have taken more of it.
  Instant moved_at_;
  uint64_t taken_ = 0;
  Instant checked_;
  bool ending_ = false;
  std::optional<Outgoing> last_message_;
};

class LiveSockets final : public ViewerSockets {
 public:
  LiveSockets(shell::RealEnv& env, Site& site, LiveState& live)
      : io_(env.io()), live_(live), group_{.env = env, .site = site} {}

  void admit(Upgrade& upgrade) override {
    const auto session = std::make_shared<LiveSession>(
        group_, client::Stream(io_, std::move(upgrade.stream)), upgrade.caller, live_);
    upgrade.counted.reset();
    group_.sessions.insert(session);
    session->start(upgrade.request);
  }

 private:
  asio::io_context& io_;
  LiveState& live_;
  SessionGroup group_;
};

}  // namespace

std::unique_ptr<ViewerSockets> make_viewer_sockets(shell::RealEnv& env, Site& site,
                                                   LiveState& live) {
  return std::make_unique<LiveSockets>(env, site, live);
}

}  // namespace halvard::gateway
