#include "pipeline/tree/sum.hpp"

#include "runtime/back_off.hpp"
#include "runtime/durations.hpp"

namespace halvard::tree {

SumCollector::SumCollector(Env& env, size_t parts,
                           std::function<void(std::optional<SumReply>)> done)
    : env_(env), expected_(parts), done_(std::move(done)) {
  if (parts == 0) merging_ = env.after({}, [done = done_] { done(SumReply{}); });
}

void SumCollector::add(SumReply part) {
  parts_.push_back(std::move(part.counts));
  gone_ = gone_ || part.gone;
  if (parts_.size() < expected_) return;
  auto sum = std::make_shared<std::optional<SumReply>>();
  merging_ = env_.offload(
      [sum, parts = std::move(parts_), gone = gone_] {
        if (auto counts = merge(parts)) *sum = {std::move(*counts), gone};
      },
      [sum, done = done_] { done(std::move(*sum)); });
}

SumQuery::SumQuery(Env& env, const Instrument& instrument, const std::vector<SumRequest>& requests,
                   Level level, std::function<void(std::optional<SumReply>)> done)
    : env_(env) {
  for (const SumRequest& request : requests) {
    for (Route& route : routes(instrument, request.set, level)) {
      Part& part = parts_.emplace_back(Part{request, std::move(route.children)});
      part.request.set = std::move(route.set);
      ask(part);
    }
  }
  collector_.emplace(env, parts_.size(), std::move(done));
}

void SumQuery::ask(Part& part) {
  const Duration retry_delay = doubled(kLeastWait, part.attempts, kRedialInterval);
  part.link = env_.dial(part.children[part.attempts++ % part.children.size()]);
  part.link->on_close = [this, &part, retry_delay](const std::string& /*reason*/) {
    ask_again(part, retry_delay);
  };
  part.link->on_message = [this, &part, retry_delay](const Message& message) {
    const bool understood = dispatch(
        message, [&](Working /*working*/) { ask_again(part, kSilence); },
        [&](SumReply reply) {
          part.timer.cancel();
          collector_->add(std::move(reply));
          part.link.reset();
        });
    if (!understood) ask_again(part, retry_delay);
  };
  part.link->send(part.request);
  ask_again(part, kSilence);
}

void SumQuery::ask_again(Part& part, Duration delay) {
  part.timer = env_.after(delay, [this, &part] { ask(part); });
}

SumAnswer::SumAnswer(Env& env, Link& parent, std::function<bool()> is_stalled)
    : env_(env), parent_(parent), is_stalled_(std::move(is_stalled)) {
  say_working();
}

void SumAnswer::say_working() {
  if (parent_.backlog_bytes() == 0 && !(is_stalled_ && is_stalled_())) parent_.send(Working{});
  timer_ = env_.after(kLongestWait, [this] { say_working(); });
}

void SumAnswer::finish(const std::optional<SumReply>& sum) {
  timer_.cancel();
  if (sum) parent_.send(*sum);
}

}  // namespace halvard::tree
