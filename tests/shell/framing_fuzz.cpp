// However a stream is cut into reads, the same messages come out, and they encode to that stream,
// but for the format level, which is the sender's own.

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/check.hpp"
#include "platform/framing.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;  // NOLINT(*-using-namespace)
  if (size == 0) return 0;
  const size_t step = size_t{data[0]} + 1;
  const std::span<const uint8_t> stream(data + 1, size - 1);
  shell::Inbox inbox;
  inbox.max_message_bytes = 4096;
  for (size_t at = 0; at < stream.size(); at += step) {
    auto rest = stream.subspan(at, std::min(step, stream.size() - at));
    while (!rest.empty()) rest = inbox.take(rest);
  }

  shell::Outbox outbox;
  for (const Message& message : inbox.messages) outbox.push({message.type, {message.body}});
  HALVARD_CHECK(outbox.bytes() <= stream.size());
  std::vector<uint8_t> expected(stream.begin(), stream.end());
  for (size_t at = 0; const Message& message : inbox.messages) {
    shell::WireHeader header;
    std::memcpy(&header, &expected[at], sizeof header);
    header.level = shell::has_level(message.type) ? known_level() : kBaseLevel;
    std::memcpy(&expected[at], &header, sizeof header);
    at += sizeof header + message.body.size();
  }
  for (size_t at = 0; outbox.bytes() > 0;) {
    iovec piece{};
    outbox.peek({&piece, 1});
    const size_t count = std::min(step, piece.iov_len);
    HALVARD_CHECK(std::ranges::equal(std::span(static_cast<uint8_t*>(piece.iov_base), count),
                                     std::span(expected).subspan(at, count)));
    outbox.consume(count);
    at += count;
  }
  return 0;
}
