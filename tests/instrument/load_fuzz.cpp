// A description is refused with an `Error`, or is one that every source can be folded under.
// The input follows a sound start, so that little of it is needed to reach the checks.

#include "base/error.hpp"
#include "compute/fold/folder.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/pixels.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  const std::string start =
      "[[instrument]]\nname = 'a'\npulse_hz = 60\n"
      "[[instrument.bank]]\nname = 'b'\nwidth = 4\nheight = 4\nfirst_id = 1\n";
  const std::string text = start + std::string(data, data + size);
  if (text.find("_file") != std::string::npos) return -1;
  try {
    const Instrument instrument = parse_instrument(text);
    if (pixel_count(instrument) > 100'000) return 0;
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      const Folder folder(instrument, source, instrument.settings);
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
