#include "storage/store/write_queue.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"

namespace halvard::store {

void WriteQueue::push(Write write) {
  const auto [stream, is_new] = streams_.try_emplace(write.stored.segment.stream);
  if (is_new) stream->second.served_bytes = served_bytes_;
  stream->second.writes.push_back(std::move(write));
}

std::vector<Write> WriteQueue::take(size_t bytes) {
  std::vector<Write> batch;
  for (size_t taken = 0; taken < bytes && !streams_.empty();) {
    const auto next = std::ranges::min_element(
        streams_, {}, [](const auto& item) { return item.second.served_bytes; });
    Stream& stream = next->second;
    const size_t weight = log::weight(stream.writes.front().stored.entry);
    served_bytes_ = std::exchange(stream.served_bytes, stream.served_bytes + weight);
    taken += weight;
    batch.push_back(std::move(stream.writes.front()));
    stream.writes.pop_front();
    if (stream.writes.empty()) streams_.erase(next);
  }
  return batch;
}

}  // namespace halvard::store
