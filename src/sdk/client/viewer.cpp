#include "sdk/client/viewer.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <nlohmann/json.hpp>

#include <cstring>

#include "base/error.hpp"
#include "base/time.hpp"
#include "model/instrument/spelling.hpp"
#include "sdk/client/json_field.hpp"
#include "sdk/client/socket.hpp"

namespace halvard::client {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;

// "Changing gateway" in docs/reference/api.md gives the rule and its times.

/// Pictures move to the other gateway when theirs is this much later with a frame.
constexpr Duration kLag = 60ms;
/// Heartbeats come twice a second.
constexpr Duration kSilence = 1500ms;
constexpr Duration kGreeting = 4s;
constexpr Duration kTick = 200ms;
constexpr Duration kComplainAfter = 2s;
constexpr size_t kFollowed = 2;

std::optional<uint64_t> seq_of(std::string_view message) {
  const json seq = json_field(message, "seq");
  return seq.is_number() ? std::optional(seq.get<uint64_t>()) : std::nullopt;
}

class TwoGatewayViewer final : public Viewer {
 public:
  TwoGatewayViewer(boost::asio::io_context& io, ViewerOptions options, ViewerEvents events)
      : io_(io),
        options_(std::move(options)),
        events_(std::move(events)),
        seen_(options_.after),
        pictured_(options_.views.size()),
        lines_(options_.access.urls.size()),
        ticker_(io),
        lag_timer_(io) {
    if (const auto cause = check_name(options_.instrument)) throw Error("{}", *cause);
    if (lines_.empty()) throw Error("the cluster has no gateway");
    for (size_t index = 0; index < lines_.size(); ++index)
      lines_[index].url = options_.access.urls[index];
    showing_ = &lines_[options_.preferred % std::min(kFollowed, lines_.size())];
    tick();
  }

  void set_reading(bool reading) override {
    reading_ = reading;
    for (Line& line : lines_) {
      line.heard = Clock::now();
      if (line.socket) line.socket->set_reading(reading);
    }
  }

 private:
  struct Line {
    std::string url;
    std::shared_ptr<Socket> socket;
    Clock::time_point heard;
    /// The last frame that it brought.
    uint64_t seq = 0;
    /// Whether its gateway has the bins of its frames. Nothing until it has said.
    std::optional<bool> can_paint;
    /// It was dropped, and its gateway has sent no state since.
    bool failed = false;
  };

  void after(boost::asio::steady_timer& timer, Duration delay, std::function<void()> callback) {
    timer.expires_after(delay);
    timer.async_wait([alive = std::weak_ptr(alive_), callback = std::move(callback)](auto error) {
      if (!error && !alive.expired()) callback();
    });
  }

  void tick() {
    after(ticker_, kTick, [this] { tick(); });
    const auto now = Clock::now();
    // Time during which this process did not run is no gateway's silence.
    const bool slept = now - std::exchange(ticked_, now) > 3 * kTick;
    if (slept || !reading_) last_heard_ = now;
    size_t followed = 0;
    for (Line& line : lines_) {
      if (followed == kFollowed) {
        close(line);
        continue;
      }
      if (slept || !reading_) line.heard = now;
      const Duration limit = line.can_paint.has_value() ? kSilence : kGreeting;
      if (line.socket && now - line.heard > limit) drop(line, "it has gone silent");
      if (!line.socket) connect(line);
      if (!line.failed) ++followed;
    }
    if (now - last_heard_ > kComplainAfter && !std::exchange(complained_, true)) {
      report(fmt::format("no gateway answers ({}); still trying", last_cause_), false);
    }
  }

  void connect(Line& line) {
    if (line.failed)
      line.url = options_.access.find_again(static_cast<size_t>(&line - lines_.data()));
    line.heard = Clock::now();
    line.can_paint.reset();
    line.socket = open_socket(
        io_, line.url, options_.access,
        fmt::format("/api/instruments/{}/live", options_.instrument),
        {[this, &line](std::string_view message, bool binary) { receive(line, message, binary); },
         [this, &line](const std::string& cause, bool refused) {
           refused ? give_up(cause) : drop(line, cause);
         }});
    line.socket->set_reading(reading_);
    json subscribe{{"type", "subscribe"}, {"token", options_.access.token}};
    if (seen_) subscribe["after"] = *seen_;
    if (mark_.is_string()) subscribe["mark"] = mark_;
    line.socket->send(subscribe.dump());
    if (&line == showing_) send_views(line, true);
  }

  void close(Line& line) {
    line.socket.reset();
    Line* const other = &line == showing_ ? spare() : nullptr;
    if (other != nullptr) move_pictures_to(*other);
  }

  void drop(Line& line, const std::string& cause) {
    last_cause_ = cause;
    line.failed = true;
    close(line);
  }

  void give_up(const std::string& cause) {
    alive_.reset();
    ticker_.cancel();
    for (Line& line : lines_) line.socket.reset();
    report(cause, true);
  }

  void report(const std::string& cause, bool fatal) const {
    if (events_.on_error) events_.on_error(cause, fatal);
  }

  void send_views(const Line& line, bool wanted) const {
    for (size_t id = 0; line.socket && id < options_.views.size(); ++id) {
      line.socket->send(fmt::format(R"({{"type":"view","id":{},"view":{}}})", id,
                                    wanted ? options_.views[id] : "null"));
    }
  }

  /// The gateway that is followed besides the one that brings pictures, or null.
  Line* spare() {
    const auto found = std::ranges::find_if(lines_, [this](const Line& line) {
      return &line != showing_ && line.socket && !line.failed;
    });
    return found == lines_.end() ? nullptr : &*found;
  }

  void move_pictures_to(Line& line) {
    send_views(*showing_, false);
    showing_ = &line;
    send_views(*showing_, true);
  }

  void receive(Line& line, std::string_view message, bool binary) {
    last_heard_ = line.heard = Clock::now();
    complained_ = false;
    if (binary) return receive_picture(line, message);
    const json type = json_field(message, "type");
    if (type == "state") return receive_state(line, message);
    if (type == "error") return receive_error(line, json::parse(message, nullptr, false));
    const std::optional<uint64_t> seq = seq_of(message);
    if (!seq) return;
    if (type == "frame") {
      receive_frame(line, *seq, message);
    } else if (type == "hello") {
      seen_ = seen_.value_or(*seq);
      // It starts later than the other line did, so it would leave a gap.
      if (*seq > *seen_) connect(line);
    } else if (type == "rewound") {
      rewind(line, *seq);
    }
  }

  void rewind(const Line& told, uint64_t end) {
    report(fmt::format("the history has changed, as after a restore from a copy: it now ends at "
                       "frame {}, not {}, and carries on from there",
                       end, seen_.value_or(0)),
           false);
    seen_ = end;
    mark_ = nullptr;
    std::ranges::fill(pictured_, 0);
    for (Line& line : lines_) {
      line.seq = 0;
      if (&line != &told && line.socket) connect(line);
    }
  }

  void receive_state(Line& line, std::string_view message) {
    line.failed = false;
    line.can_paint = json_field(message, "behind") == false;
    if (Line* other = spare(); other != nullptr) {
      const bool better = showing_->can_paint == false && other->can_paint == true;
      if (better || showing_->failed) move_pictures_to(*other);
    }
    if (events_.on_state && &line == showing_) events_.on_state(message);
  }

  void receive_error(Line& line, const json& error) {
    if (!error.is_object()) return drop(line, "it sent a malformed message");
    const std::string cause = error.value("error", "");
    if (!error.value("id", json()).is_null()) return report(cause, false);
    const int status = error.value("status", 0);
    const bool hopeless = status == 400 || status == 401 || status == 403 || status == 410;
    hopeless ? give_up(cause) : drop(line, cause);
  }

  void receive_frame(Line& line, uint64_t seq, std::string_view message) {
    line.seq = seq;
    if (!seen_ || seq <= *seen_) return;
    seen_ = seq;
    mark_ = json_field(message, "mark");
    if (&line != showing_ && !options_.views.empty() && !std::exchange(timing_, true)) {
      after(lag_timer_, kLag, [this, seq] {
        timing_ = false;
        Line* const other = spare();
        if (other == nullptr || !reading_ || showing_->seq >= seq) return;
        const bool worse = other->can_paint == false && showing_->can_paint == true;
        if (!worse) move_pictures_to(*other);
      });
    }
    if (events_.on_frame) events_.on_frame(seq, message);
  }

  void receive_picture(Line& line, std::string_view message) {
    constexpr size_t kHeaderStart = 8;
    if (message.size() < kHeaderStart) return drop(line, "it sent a malformed picture");
    uint32_t id = 0;
    std::memcpy(&id, message.data(), sizeof id);
    const auto seq = seq_of(message.substr(kHeaderStart));
    if (!seq || id >= pictured_.size()) return drop(line, "it sent a malformed picture");
    line.socket->send(fmt::format(R"({{"type":"ack","id":{}}})", id));
    if (*seq < pictured_[id]) return;
    pictured_[id] = *seq;
    if (events_.on_picture) events_.on_picture(id, *seq, message);
  }

  boost::asio::io_context& io_;
  ViewerOptions options_;
  ViewerEvents events_;
  /// Every frame up to this one has been yielded, or came before the viewer.
  std::optional<uint64_t> seen_;
  /// Of the last frame.
  json mark_;
  /// By view, the frame of its last picture.
  std::vector<uint64_t> pictured_;
  /// One for each gateway.
  std::vector<Line> lines_;
  /// The line that brings pictures.
  Line* showing_ = nullptr;
  bool reading_ = true;
  bool timing_ = false;
  bool complained_ = false;
  std::string last_cause_ = "no reply";
  Clock::time_point ticked_;
  Clock::time_point last_heard_;
  boost::asio::steady_timer ticker_;
  boost::asio::steady_timer lag_timer_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace

std::unique_ptr<Viewer> make_viewer(boost::asio::io_context& io, ViewerOptions options,
                                    ViewerEvents events) {
  return std::make_unique<TwoGatewayViewer>(io, std::move(options), std::move(events));
}

}  // namespace halvard::client
