#include "serve/http/poll.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxFramesAtOnce = 1000;
/// An answer takes no more frames once it is this large.
constexpr size_t kMaxBytesAtOnce = size_t{4} << 20;
constexpr double kMaxWaitSeconds = 10;
/// Frames that exist are waited for this long, whatever the caller's `wait`.
constexpr Duration kLogPatience = 2s;
/// For the rest of a backlog, or for the log to say whether it has the caller's last frame.
constexpr Duration kBriefWait = 100ms;

Response frames_response(const std::vector<Bytes>& frames, uint64_t seq,
                         std::string_view more = {}) {
  std::string text = R"({"frames":[)";
  for (const Bytes& frame : frames) {
    if (&frame != frames.data()) text += ',';
    text += frame.text();
  }
  text += fmt::format(R"(],"seq":{}{}}})", seq, more);
  return {.body = {Bytes::copy_of(text)}};
}

/// Nothing while it is found out whose some of them are.
std::optional<Response> last_frames(const Feed& feed, size_t count, const Feed::Show& show) {
  const auto& recent = feed.recent();
  count = std::min(count, recent.size());
  std::vector<Bytes> frames;
  for (size_t at = recent.size() - count; at < recent.size(); ++at) {
    if (std::optional<Bytes> shown = show(recent[at])) frames.push_back(std::move(*shown));
  }
  if (frames.size() < count) return std::nullopt;
  return frames_response(frames, feed.newest_number(),
                         fmt::format(R"(,"blank_seq":{})", feed.newest_blank()));
}

/// A request for frames that waits until there are some.
class Poll {
 public:
  Poll(Env& env, Feed& feed, Feed::Show show, Resumption from, Duration wait, Respond respond)
      : env_(env),
        feed_(feed),
        show_(std::move(show)),
        respond_(std::move(respond)),
        after_(from.after),
        cursor_(feed, from, [this] { collect(); }) {
    const bool behind = !feed.located() || (from.after && *from.after < feed.newest_number());
    if (from.after > feed.newest_number()) wait = std::max(wait, kBriefWait);
    if (behind) asked_until_ = env.now() + wait;
    deadline_ = env.after(behind ? std::max(wait, kLogPatience) : wait, [this] { finish(); });
    collect();
  }

 private:
  bool is_full() const { return frames_.size() >= kMaxFramesAtOnce || bytes_ >= kMaxBytesAtOnce; }

  void collect() {
    if (!deadline_.waiting()) return;
    if (cursor_.take_rewind()) {
      deadline_.cancel();
      return respond_(frames_response({}, cursor_.number().value_or(0), R"(,"rewound":true)"));
    }
    const bool had_none = frames_.empty();
    while (!is_full()) {
      std::optional<Bytes> frame = cursor_.take(show_);
      if (!frame) break;
      bytes_ += frame->size();
      frames_.push_back(std::move(*frame));
    }
    if (frames_.empty()) return stop_awaiting_old_frames();
    if (is_full() || cursor_.position() >= feed_.newest()) return finish();
    if (had_none) deadline_ = env_.after(kBriefWait, [this] { finish(); });
  }

  /// All that the caller lacked may turn out to be blank windows, which have no frames.
  void stop_awaiting_old_frames() {
    if (!asked_until_ || !feed_.located() || cursor_.in_doubt()) return;
    if (cursor_.position() < feed_.newest()) return;
    const Duration left = *std::exchange(asked_until_, {}) - env_.now();
    deadline_ = env_.after(std::max(left, Duration::zero()), [this] { finish(); });
  }

  void finish() {
    deadline_.cancel();
    try {
      if (frames_.empty()) cursor_.check();
      const std::optional<uint64_t> seq = cursor_.number();
      if (!seq) throw Refusal(Status::kUnavailable, "this gateway has yet to catch up");
      const uint64_t start = cursor_.start().value_or(*seq);
      respond_(frames_response(frames_, *seq,
                               start < after_ ? fmt::format(R"(,"after":{})", start) : ""));
    } catch (const Refusal& refusal) {
      respond_(error_response(refusal.status(), refusal.what()));
    }
  }

  Env& env_;
  Feed& feed_;
  Feed::Show show_;
  Respond respond_;
  std::optional<uint64_t> after_;
  Feed::Cursor cursor_;
  std::vector<Bytes> frames_;
  size_t bytes_ = 0;
  /// When the caller's own wait ends, while the deadline is the longer one for the log.
  std::optional<Instant> asked_until_;
  Pending deadline_;
};

}  // namespace

Work poll_frames(Env& env, LiveState& live, const Request& request, const Respond& respond) {
  Feed& feed = live.feed();
  const Feed::Show show = live.frames_for(request.scope);
  const Json query = query_as_json(request, {"mark"});
  const Fields fields(query, "the query", {"last", "stale", "after", "mark", "wait"});
  if (const auto last = fields.maybe<size_t>("last")) {
    const auto give = [&feed, count = *last, show, respond] {
      std::optional<Response> response = last_frames(feed, count, show);
      if (response) respond(std::move(*response));
      return response.has_value();
    };
    const auto steps = std::make_shared<std::array<Work, 2>>();
    const auto done = [&live, &giving = steps->back(), give, respond](const std::string& doubt) {
      if (!doubt.empty()) return respond(error_response(Status::kUnavailable, doubt));
      if (Work waiting = live.owners().until(give)) giving = std::move(waiting);
    };
    steps->front() = live.confirm(fields.get("stale", false), done);
    return steps;
  }
  const double wait = std::clamp(fields.get("wait", 0.0), 0.0, kMaxWaitSeconds);
  return std::make_shared<Poll>(env, feed, show, Resumption::from(fields),
                                std::chrono::duration_cast<Duration>(wait * 1s), respond);
}

}  // namespace halvard::gateway
