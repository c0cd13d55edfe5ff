#include "pipeline/reduction/call.hpp"

#include "pipeline/reduction/host.hpp"

namespace halvard::reduction {
namespace {

constexpr Duration kReviewEvery = 100ms;
constexpr Duration kSilentAfter = 2s;
constexpr Duration kStuckAfter = 10s;
constexpr Duration kReportedAfter = 30s;

}  // namespace

Call::Call(Env& env, log::Roster roster, const Instrument& instrument, const Request& request,
           std::function<void(Outcome)> done)
    : env_(env),
      roster_(std::move(roster)),
      instrument_(instrument),
      request_(Packet::of(request)),
      done_(std::move(done)),
      moved_at_(env.now()) {
  review();
}

void Call::review() {
  reviewing_ = env_.after(kReviewEvery, [this] { review(); });
  const auto gets_on = [now = env_.now()](const auto& one) {
    return now - one.second.heard_at < kSilentAfter && now - one.second.moved_at < kStuckAfter;
  };
  if (std::ranges::none_of(asked_, gets_on)) ask_next();
}

// Those that keep the frames come first, since a coordinator reads them all.
void Call::ask_next() {
  const std::vector<Address> all = reducers_for(roster_, instrument_, instrument_.frame_stream());
  const auto [place, is_new] = asked_.try_emplace(all[turn_++ % all.size()]);
  if (!is_new) return;
  Asked& asked = place->second = {env_.dial(place->first), env_.now(), env_.now()};
  asked.link->on_close = [this, place = place](const std::string& /*why*/) { asked_.erase(place); };
  asked.link->on_message = [this, &asked](const Message& message) {
    asked.heard_at = env_.now();
    std::ignore = dispatch(
        message,
        [&](Progress progress) {
          if (std::exchange(asked.steps, progress.steps) != progress.steps)
            moved_at_ = asked.moved_at = env_.now();
          events_ = std::max(events_, progress.events);
        },
        [this](Outcome outcome) { std::function<void(Outcome)>{done_}(std::move(outcome)); });
  };
  asked.link->send_packet(request_);
}

void Call::add_to(Report& report, std::string_view what) const {
  const Duration still = env_.now() - moved_at_;
  double& stalled = report.metrics["reduction_stalled_seconds"];
  stalled = std::max(stalled, to_seconds(still));
  if (still < kReportedAfter) return;
  report.problems.push_back(fmt::format(
      "{} has counted nothing for {:.0f} s; it needs an archiver that can read the run's events",
      what, to_seconds(still)));
}

}  // namespace halvard::reduction
