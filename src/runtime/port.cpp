#include "runtime/port.hpp"

#include <algorithm>
#include <limits>

#include "runtime/durations.hpp"

namespace halvard {

using port::kLongestTurn;
using port::kShortQueue;

Port::Port(Env& env, std::function<std::vector<PathState>()> read_paths)
    : env_(env), read_paths_(std::move(read_paths)) {}

// The longest is over a pulse at 60 Hz: a port that has not passed one pulse by the next is full.
Duration Port::longest_queue(Urgency urgency) {
  return kShortQueue * (1 + static_cast<int>(Urgency::kRest) - static_cast<int>(urgency));
}

void Port::read() {
  const Instant now = env_.now();
  if (read_at_ && now - *read_at_ < kShortQueue) return;
  read_at_ = now;
  queues_.clear();
  for (const PathState& path : read_paths_()) {
    if (const std::optional<Duration> queue = queue_on(path)) {
      queues_[path.peer] = std::max(queues_[path.peer], *queue);
    }
  }
  std::vector<Duration> queues;
  queues.reserve(queues_.size());
  for (const auto& [peer, queue] : queues_) queues.push_back(queue);
  std::ranges::sort(queues);
  queue_ = queues.empty() ? Duration{} : queues[(queues.size() - 1) / 2];
}

Duration Port::queue() {
  read();
  return queue_;
}

Duration Port::queue(const Address& peer) {
  read();
  const auto found = queues_.find(peer);
  return found == queues_.end() ? queue_ : found->second;
}

// An answer may have to pass several queues, as a piece does by way of its relay.
bool Port::allows_remedy(Duration silence) {
  constexpr int kQueuesInAnAnswer = 4;
  return has_room() || silence > kQueuesInAnAnswer * queue_;
}

Port::Turn Port::request(Urgency urgency, const Address& peer, std::function<void()> start) {
  Line& line = line_of(urgency);
  const auto step = line.waiting.insert(line.waiting.end(), {peer, std::move(start), {}});
  if (urgency == Urgency::kLive) line.turns = std::numeric_limits<double>::infinity();
  if (line.waiting.size() == 1) schedule(line);
  return {&*step, [weak = std::weak_ptr(self_), urgency, step](void* /*step*/) {
            const std::shared_ptr<Port> port = weak.lock();
            if (!port) return;
            Line& own = port->line_of(urgency);
            if (step->start) {
              own.waiting.erase(step);
              return;
            }
            port->finish(urgency, *step);
            own.started.erase(step);
            port->schedule(own);
          }};
}

// A step that has outlasted `kLongestTurn` counts no more, so a paused peer holds up no other's.
Instant Port::next_start(const Line& line) const {
  const double allowed = std::max(line.turns, 1.0);
  if (static_cast<double>(line.started.size() + 1) <= allowed) return line.rests_until;
  const Step& in_the_way = *std::prev(line.started.end(), static_cast<ptrdiff_t>(allowed));
  return std::max(line.rests_until, in_the_way.started_at + kLongestTurn + 2 * queue_);
}

void Port::schedule(Line& line) {
  if (line.waiting.empty()) return line.next.cancel();
  line.next = env_.after(std::max(next_start(line), env_.now()) - env_.now(), [this, &line] {
    while (!line.waiting.empty() && next_start(line) <= env_.now()) {
      line.started.splice(line.started.end(), line.waiting, line.waiting.begin());
      line.started.back().started_at = env_.now();
      std::exchange(line.started.back().start, {})();
    }
    schedule(line);
  });
}

void Port::finish(Urgency urgency, const Step& step) {
  if (urgency == Urgency::kLive) return;
  Line& line = line_of(urgency);
  const Instant now = env_.now();
  if (has_room(step.peer, urgency)) {
    if (!line.waiting.empty() || line.turns < 1)
      line.turns = std::min(line.turns + std::min(line.turns, 1.0), kMostTurns);
  } else if (step.started_at >= line.halved_at) {
    line.turns = std::max(line.turns / 2, kLeastTurns);
    line.halved_at = now;
  }
  if (line.turns >= 1) return;
  const auto rest = std::max(now - step.started_at, kShortQueue) * (1 / line.turns - 1);
  line.rests_until = now + std::min(std::chrono::duration_cast<Duration>(rest), kLongestTurn);
}

}  // namespace halvard
