#include "pipeline/root/silence_watch.hpp"

#include <spdlog/spdlog.h>

namespace halvard::root {
namespace {

constexpr Duration kSilenceLookPause = 250ms;
/// Two writes that are further apart prove nothing of the time between them.
constexpr Duration kLongestUnproved = 2s;
constexpr const char* kSilenceGiver = "the silence limit";

}  // namespace

SilenceWatch::SilenceWatch(Context& context, const FrameState& frame_state, CommandClient& commands,
                           SourceIndex source)
    : env_(context.env),
      spec_(context.instrument.sources[source]),
      frame_state_(frame_state),
      commands_(commands),
      source_(source) {
  rest();
}

void SilenceWatch::rest() {
  step_ = env_.after(kSilenceLookPause, [this] { look(); });
}

void SilenceWatch::look() {
  const Pulse next = frame_state_.counted_before(source_);
  const auto held_from = next < frame_state_.published ? std::optional(next) : std::nullopt;
  if (std::exchange(held_from_, held_from) != next || !held_from) {
    silence_.reset();
    return rest();
  }
  step_ = commands_.send(
      {.kind = Command::Kind::kAskForHolder, .name = spec_.name, .wants_ticket = true},
      [this](const CommandReply& reply) { take_proof(reply); });
}

void SilenceWatch::take_proof(const CommandReply& reply) {
  if (!reply.error.empty()) return rest();
  const Instant now = env_.now();
  if (!silence_ || silence_->told_end != reply.at || now - silence_->proved_at > kLongestUnproved)
    silence_ = {reply.at, now, now};
  silence_->proved_at = now;
  now - silence_->since < spec_.silence_limit ? rest() : suspend(reply.at);
}

void SilenceWatch::suspend(Pulse told_end) {
  const Command order{.kind = Command::Kind::kSuspendSource,
                      .by = kSilenceGiver,
                      .at = Pulse{id_of(frame_state_.published)},
                      .name = spec_.name,
                      .if_version = told_end.value};
  step_ = commands_.send(order, [this](const CommandReply& reply) {
    if (!reply.error.empty()) return rest();
    spdlog::warn("{} has been silent for {} s, so windows go on without it", spec_.name,
                 to_seconds(spec_.silence_limit));
    silence_.reset();
    rest();
  });
}

}  // namespace halvard::root
