#include "adapters/kafka/decode.hpp"
#include "base/check.hpp"
#include "compute/events/blocks.hpp"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  kafka::Decoder decoder;
  const kafka::Decoded decoded = decoder.decode({data, size});
  if (const auto* message = std::get_if<kafka::EventMessage>(&decoded)) {
    for (const auto& part : message->parts) {
      const auto index = events::index_blocks(events::pack(part.pixels, part.tofs_ns).span());
      HALVARD_CHECK(index && index->events == part.tofs_ns.size());
    }
  }
  return 0;
}
