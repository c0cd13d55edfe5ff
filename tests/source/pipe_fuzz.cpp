#include <sstream>

#include "base/check.hpp"
#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "sdk/source/pipe.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  std::istringstream input(std::string(data, data + size));
  source::BatchReader reader(input);
  try {
    while (const auto batch = reader.next()) {
      HALVARD_CHECK(events::index_blocks(batch->blocks.span()).has_value());
    }
  } catch (const Error& error) {
    HALVARD_CHECK(!source::failure_line(error.what()).empty());
  }
  return 0;
}
