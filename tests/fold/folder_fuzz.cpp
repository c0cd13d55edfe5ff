// Whatever `index_blocks` accepts must unpack, pack again, and fold as the naive twin folds it.

#include "base/check.hpp"
#include "compute/events/blocks.hpp"
#include "compute/events/sorting.hpp"
#include "fold/naive.hpp"
#include "model/instrument/load.hpp"

namespace halvard::fold_testing {
namespace {

constexpr std::string_view kDescription = R"(
  [[instrument]]
  name = "fuzz"
  pulse_hz = 10
  moderator_distance = 10
  mask = [[20, 29]]
  bank = [
    { name = "a", width = 8, height = 8, first_id = 0, distance = 1, two_theta = [0, 90] },
    { name = "b", width = 5, height = 20, first_id = 100, row_stride = 7, difc = [1, 9] },
    { name = "c", width = 64, height = 64, first_id = 256, difc = [1, 2] },
  ]
  histogram = [
    { name = "image" },
    { name = "d", axis = "d_spacing", range = [-1, 4], bins = 500, groups_per_bank = 3 },
    { name = "q", axis = "q", range = [0.001, 1000], bins = 300, logarithmic = true },
  ])";

void fuzz(std::span<const uint8_t> blocks) {
  static const Instrument kInstrument = parse_instrument(kDescription);
  PulseEvents pulse;
  const bool sound = events::unpack(blocks, pulse.pixels, pulse.tofs_ns);
  HALVARD_CHECK(sound == events::index_blocks(blocks).has_value());
  PulseEvents again;
  HALVARD_CHECK(events::unpack(packed({pulse})[0].blocks.span(), again.pixels, again.tofs_ns));
  HALVARD_CHECK(again.pixels == pulse.pixels && again.tofs_ns == pulse.tofs_ns);
  const PulseBlocks sorted{events::sort_and_pack(pulse.pixels, pulse.tofs_ns)};
  HALVARD_CHECK(same(Folder(kInstrument, 3, kInstrument.settings).fold({&sorted, 1}),
                     naive_fold(kInstrument, 3, kInstrument.settings, {pulse})));
  for (SourceIndex source = 1; source <= 3; ++source) {
    const PulseBlocks given{Bytes::copy_of(blocks)};
    const auto counts = Folder(kInstrument, source, kInstrument.settings).fold({&given, 1});
    HALVARD_CHECK(counts.has_value() == sound);
    HALVARD_CHECK(!sound ||
                  same(counts, naive_fold(kInstrument, source, kInstrument.settings, {pulse})));
  }
}

}  // namespace
}  // namespace halvard::fold_testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halvard::fold_testing::fuzz({data, size});
  return 0;
}
