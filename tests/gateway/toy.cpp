#include "gateway/toy.hpp"

#include <cstring>

#include "compute/fold/bins.hpp"

namespace halvard::gateway {

const Instrument& toy() {
  static const Instrument kToy{
      .name = "toy",
      .banks = {{"wide", 100, 90, BankIds({{1000, 1149}, {20000, 28849}})},
                {"tall", 3, 70, BankIds({PixelRange{1, 210}})}},
      .sources = {{.name = "timing", .kind = SourceKind::kTiming},
                  {.name = "banks", .banks = {0, 1}, .shares = 1},
                  {.name = "beam", .kind = SourceKind::kMonitor, .shares = 1}},
      .settings = {.version = 1,
                   .histograms = {{.id = 1, .name = "image"},
                                  {.id = 2,
                                   .name = "tof",
                                   .axis = Axis{.high = 100, .bins = 50},
                                   .groups_per_bank = 2}}}};
  return kToy;
}

Counts counts_of(HistogramId id, uint32_t size, const std::map<uint32_t, uint64_t>& bins) {
  bins::Writer writer;
  uint64_t total = 0;
  for (const auto& [bin, count] : bins) {
    writer.add(bin, count);
    total += count;
  }
  return {.tallies = {.saved = total},
          .histograms = {{.id = id, .size = size, .binned = total, .bins = writer.finish()}}};
}

Summed image_of(const std::vector<uint64_t>& counts, uint32_t size) {
  std::map<uint32_t, uint64_t> bins;
  for (const uint64_t count : counts) bins.emplace_hint(bins.end(), bins.size(), count);
  Summed summed{.spec = toy().settings.histograms[0], .bins = DenseBins(size)};
  Delta{.counts = {counts_of(1, size, bins)}}.add_to(1, summed.bins);
  return summed;
}

Commit frame_commit(uint64_t seq, uint64_t window, bool complete) {
  Frame frame{.seq = seq,
              .window = {.begin = {6 * window}, .end = {6 * window + 6}, .settings_version = 1},
              .complete = complete};
  for (Pulse pulse = frame.window.begin; pulse < frame.window.end; ++pulse) {
    frame.window.pulses.push_back({.pulse = pulse, .charge_uah = 0.5});
  }
  return {.frame = std::move(frame)};
}

std::pair<Json, std::string_view> split_picture(const Bytes& picture) {
  uint32_t length = 0;
  std::memcpy(&length, picture.data(), sizeof length);
  const std::string_view rest = picture.text().substr(sizeof length);
  return {Json::parse(rest.substr(0, length)), rest.substr(length)};
}

}  // namespace halvard::gateway
