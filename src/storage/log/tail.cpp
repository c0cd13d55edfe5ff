#include "storage/log/tail.hpp"

namespace halvard::log {

Tail::Tail(Client& log, std::string stream, std::function<void(const Delivery&)> on_entry)
    : log_(log), stream_(std::move(stream)) {
  reader_ = log_.read({.stream = stream_, .from = Pulse::max()},
                      [this, on_entry = std::move(on_entry)](const Delivery& entry) {
                        end_ = entry.offset + 1;
                        on_entry(entry);
                        end_waits();
                      });
}

std::shared_ptr<void> Tail::catch_up(std::function<void()> done) {
  const uint64_t id = ++waits_begun_;
  Wait& wait = waits_[id] = {.done = std::move(done)};
  wait.survey = log_.survey(stream_, [this, &wait](Offset bound) {
    wait.bound = bound;
    end_waits();
  });
  return {this, [this, id](void* /*self*/) { waits_.erase(id); }};
}

void Tail::end_waits() {
  for (auto next = waits_.begin(); next != waits_.end();) {
    const uint64_t id = next->first;
    if (next->second.bound <= end_) waits_.extract(next).mapped().done();
    next = waits_.upper_bound(id);
  }
}

}  // namespace halvard::log
