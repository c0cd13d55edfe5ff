#include "base/check.hpp"
#include "base/error.hpp"
#include "sdk/source/spool_losses.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  using namespace halvard::source;
  const Bytes input = Bytes::copy_of(std::span(data, size));
  const SpoolRecord sound{.place = {7, 7}};
  // As it is, as a frame's content so that it passes the checksum, and before a sound frame.
  const Bytes framed = Bytes::join(spool_frame(input, 0));
  const Bytes mixed = Bytes::join(Rope{input, framed, Bytes::join(spool_frame(encode(sound), 0))});
  std::vector<SpoolRecord> records = read_spool_records(mixed, 0);
  HALVARD_CHECK(!records.empty() && records.back().place == sound.place);

  SpoolLosses losses({.kind = SpoolOptions::kEvents}, {.cursor = input}, 0, {});
  for (SpoolRecord& record : records) {
    HALVARD_CHECK(losses.prepare(record, {}));
    losses.settle(size % 2 == 0);
  }
  for (const Bytes& identity : {input, framed}) {
    try {
      std::ignore = read_spool_identity(identity);
    } catch (const Error& error) {
      HALVARD_CHECK(*error.what() != '\0');
    }
  }
  return 0;
}
