// The event packings, ways to make a delta, and delta encodings that lost, beside those that won.
// From the repository's root, after a build with tests:
//
//   g++ -O2 -std=c++20 -DMSGPACK_NO_BOOST -Isrc -Itests journal/alternatives/fold/options.cpp \
//     build/tests/libhalvard_testing.a build/libhalvard_core.a -llz4 -lzstd -lgtest \
//     $(pkg-config --cflags --libs libhwy tomlplusplus fmt libxxhash) -o options && ./options
//
// Each figure is the best of 15 passes over 50 different inputs, with warm caches.

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <chrono>
#include <numeric>

#include "base/check.hpp"
#include "events/blocks.hpp"
#include "fold/bins.hpp"
#include "fold/collector.hpp"
#include "fold/totals.hpp"
#include "fold/traffic.hpp"
#include "instrument/load.hpp"

using namespace halvard;
using fold_testing::PulseEvents;
using Buffer = std::vector<uint8_t>;
using List = std::vector<uint32_t>;

constexpr size_t kInputs = 50;

template <class Work>
double best_ns(Work work) {
  double best = 1e18;
  for (int pass = 0; pass < 15; ++pass) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t input = 0; input < kInputs; ++input) work(input);
    best = std::min(best, 1e9 * to_seconds(std::chrono::steady_clock::now() - start) / kInputs);
  }
  return best;
}

/// Sorts by the low `bits` of `key`, 11 bits a pass.
template <class T, class Key>
void radix_sort(std::vector<T>& items, int bits, Key key) {
  static std::vector<T> other;
  other.resize(items.size());
  for (int shift = 0; shift < bits; shift += 11) {
    std::array<uint32_t, 2048> starts{};
    for (const T item : items) ++starts[key(item) >> shift & 2047];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const T item : items) other[starts[key(item) >> shift & 2047]++] = item;
    items.swap(other);
  }
}

size_t squeeze(bool zstd, const Buffer& from, Buffer& to) {
  static ZSTD_CCtx* context = ZSTD_createCCtx();
  return zstd ? ZSTD_compressCCtx(context, to.data(), to.size(), from.data(), from.size(), 1)
              : LZ4_compress_default((const char*)from.data(), (char*)to.data(), from.size(),
                                     to.size());
}

void expand(bool zstd, const Buffer& from, size_t size, Buffer& to) {
  static ZSTD_DCtx* context = ZSTD_createDCtx();
  const size_t got =
      zstd ? ZSTD_decompressDCtx(context, to.data(), to.size(), from.data(), size)
           : LZ4_decompress_safe((const char*)from.data(), (char*)to.data(), size, to.size());
  HALVARD_CHECK(got == to.size());
}

void packings(const std::vector<PulseEvents>& pulses) {
  const size_t count = pulses[0].pixels.size();
  const auto show = [&](const char* name, size_t bytes, double pack_ns, double unpack_ns) {
    fmt::print("  {:28} {:.2f} B  pack {:5.2f} ns  unpack {:5.2f} ns\n", name, 1.0 * bytes / count,
               pack_ns / count, unpack_ns / count);
  };
  const auto blocks = [&](const char* name, auto make) {
    std::vector<Bytes> packed(kInputs);
    const double pack_ns = best_ns([&](size_t at) { packed[at] = make(pulses[at]); });
    events::Block block;
    show(name, packed[0].size(), pack_ns, best_ns([&](size_t at) {
           for (auto rest = packed[at].span(); events::unpack_next(rest, block);) {
           }
         }));
  };
  blocks("bit-packed blocks",
         [](const PulseEvents& one) { return events::pack(one.pixels, one.tofs_ns); });
  std::vector<uint64_t> pairs(count);
  PulseEvents sorted = pulses[0];
  blocks("sorted by time, then blocks", [&](const PulseEvents& one) {
    for (size_t at = 0; at < count; ++at)
      pairs[at] = uint64_t{one.pixels[at]} << 32 | one.tofs_ns[at];
    radix_sort(pairs, 22, [](uint64_t pair) { return uint32_t(pair) >> 2; });
    for (size_t at = 0; at < count; ++at)
      sorted.pixels[at] = pairs[at] >> 32, sorted.tofs_ns[at] = pairs[at];
    return events::pack(sorted.pixels, sorted.tofs_ns);
  });
  std::vector<Buffer> stored(kInputs, Buffer(9 * count));
  std::vector<size_t> sizes(kInputs);
  Buffer planes(8 * count);
  const double copy_ns = best_ns([&](size_t at) {
    std::memcpy(stored[at].data(), pulses[at].pixels.data(), 4 * count);
    std::memcpy(&stored[at][4 * count], pulses[at].tofs_ns.data(), 4 * count);
  });
  show("raw", 8 * count, copy_ns, 0);
  for (const bool zstd : {false, true}) {
    const double pack_ns = best_ns([&](size_t at) {
      const uint32_t* pixels = pulses[at].pixels.data();
      const int32_t* times = pulses[at].tofs_ns.data();
      for (size_t byte = 0; byte < 4; ++byte) {
        uint8_t* out = &planes[2 * byte * count];
        for (size_t event = 0; event < count; ++event) {
          out[event] = pixels[event] >> 8 * byte, out[count + event] = times[event] >> 8 * byte;
        }
      }
      sizes[at] = squeeze(zstd, planes, stored[at]);
    });
    show(zstd ? "byte planes, zstd -1" : "byte planes, LZ4", sizes[0], pack_ns,
         best_ns([&](size_t at) { expand(zstd, stored[at], sizes[at], planes); }));
  }
}

uint8_t* put_varint(uint8_t* out, uint32_t value) {
  for (; value >= 128; value >>= 7) *out++ = value | 128;
  *out++ = value;
  return out;
}

uint32_t get_varint(const uint8_t*& in) {
  uint32_t value = 0;
  for (int shift = 0;; shift += 7) {
    value |= (*in & 127) << shift;
    if (*in++ < 128) return value;
  }
}

/// Each list holds one histogram's bins, below `size`. "make" is from the list to the encoded
/// delta, and "add" from there into totals.
void deltas(const std::vector<List>& lists, uint32_t size) {
  const auto show = [&](const char* name, size_t bytes, double make_ns, double add_ns) {
    fmt::print("  {:28} {:6} B  make {:6.1f} us  add {:6.1f} us\n", name, bytes, make_ns / 1e3,
               add_ns / 1e3);
  };
  for (const bool scratch : {true, false}) {
    // The collector's own switch to scratch is avoided by giving it a far larger histogram's pages.
    Collector collector(0, scratch ? size : std::max<uint32_t>(size, lists[0].size() * 5));
    std::vector<Counts> made(kInputs);
    const double make_ns = best_ns([&](size_t at) {
      collector.begin(scratch ? std::max<size_t>(lists[at].size(), size / 8) : 0);
      for (size_t first = 0; first < lists[at].size(); first += 256) {
        collector.add(
            std::span(lists[at]).subspan(first, std::min<size_t>(256, lists[at].size() - first)));
      }
      made[at] = {{}, {{1, size, 0, 0, collector.finish()}}};
    });
    Totals totals;
    show(scratch ? "byte scratch, pages" : "sort by page, pages", made[0].histograms[0].bins.size(),
         make_ns, best_ns([&](size_t at) { HALVARD_CHECK(totals.add(made[at])); }));
  }

  std::vector<Buffer> stored(kInputs, Buffer(size * 2 + lists[0].size() * 4));
  std::vector<size_t> sizes(kInputs);
  std::vector<uint64_t> totals(size);
  const auto add_varints = [&](size_t at) {
    uint32_t bin = 0;
    for (const uint8_t* in = stored[at].data(), *end = in + sizes[at]; in < end;) {
      bin += get_varint(in);
      totals[bin] += get_varint(in);
    }
  };
  List sorted;
  double make_ns = best_ns([&](size_t at) {
    sorted = lists[at];
    radix_sort(sorted, std::bit_width(size - 1), [](uint32_t bin) { return bin; });
    uint8_t* out = stored[at].data();
    for (size_t first = 0, end = 0; first < sorted.size(); first = end) {
      while (end < sorted.size() && sorted[end] == sorted[first]) ++end;
      out =
          put_varint(put_varint(out, sorted[first] - (first ? sorted[first - 1] : 0)), end - first);
    }
    sizes[at] = out - stored[at].data();
  });
  show("radix sort, varints", sizes[0], make_ns, best_ns(add_varints));

  List words(size);
  make_ns = best_ns([&](size_t at) {
    for (const uint32_t bin : lists[at]) ++words[bin];
    uint8_t* out = stored[at].data();
    for (uint32_t bin = 0, last = 0; bin < size; ++bin) {
      if (words[bin] == 0) continue;
      out =
          put_varint(put_varint(out, bin - std::exchange(last, bin)), std::exchange(words[bin], 0));
    }
    sizes[at] = out - stored[at].data();
  });
  show("32-bit scratch, varints", sizes[0], make_ns, best_ns(add_varints));

  // These two are flattered: they let a byte wrap.
  Buffer bytes(size);
  for (const bool zstd : {false, true}) {
    make_ns = best_ns([&](size_t at) {
      std::ranges::fill(bytes, 0);
      uint8_t* counts = bytes.data();
      for (const uint32_t bin : lists[at]) ++counts[bin];
      sizes[at] = squeeze(zstd, bytes, stored[at]);
    });
    show(zstd ? "byte scratch, zstd -1" : "byte scratch, LZ4", sizes[0], make_ns,
         best_ns([&](size_t at) {
           expand(zstd, stored[at], sizes[at], bytes);
           const uint8_t* counts = bytes.data();
           uint64_t* sums = totals.data();
           for (uint32_t bin = 0; bin < size; ++bin) sums[bin] += counts[bin];
         }));
  }
}

std::vector<PulseEvents> draw(const char* example, size_t events) {
  const Instrument instrument = load_instruments(example).front();
  fold_testing::Traffic traffic(instrument, 0);
  std::vector<PulseEvents> pulses(kInputs);
  for (PulseEvents& pulse : pulses) pulse = traffic.pulse(events);
  return pulses;
}

void image_deltas(const char* example, size_t events, uint32_t size, uint32_t first_id) {
  fmt::print("an image of {} pixels from {} events\n", size, events);
  std::vector<List> lists;
  for (PulseEvents& pulse : draw(example, events)) {
    for (uint32_t& id : pulse.pixels) id -= first_id;
    lists.push_back(pulse.pixels);
  }
  deltas(lists, size);
}

int main() {
  std::vector<PulseEvents> pulses = draw("examples/powder.toml", 83'333);
  fmt::print("events in random order\n");
  packings(pulses);
  for (PulseEvents& pulse : pulses) std::ranges::sort(pulse.tofs_ns);
  fmt::print("events in time order\n");
  packings(pulses);
  for (const size_t events : {2000, 8000, 20'000})
    image_deltas("examples/powder.toml", events, 65'536, 0);
  image_deltas("examples/awkward/megapixel.toml", 20'000, 1 << 20, 1);
}
