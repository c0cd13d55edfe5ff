#include "pipeline/frames/checkpoints.hpp"

namespace halvard {
namespace {

constexpr uint32_t kWholeFormat = 1;
constexpr uint32_t kFormatWithParts = 2;
constexpr Duration kPartRetryDelay = 500ms;

/// Two writers may encode one checkpoint differently, and must not overwrite each other's parts.
uint64_t version_of_parts(uint64_t version, uint64_t sum) {
  return version << 16 | (sum & 0xffff);
}

}  // namespace

/// Encoded as the state alone.
struct StoredState {
  /// 14da856 wrote so many fields of it, and the releases before it fewer.
  static constexpr uint32_t kFieldsWithoutSums = 17;
  FrameState state;

  template <class Packer>
  void msgpack_pack(Packer& out) const {
    out.pack(state);
  }
  void msgpack_unpack(const msgpack::object& from) {
    from.convert(state);
    if (from.via.array.size <= kFieldsWithoutSums) state.summed_from = state.published;
  }
};

struct Checkpoints::Head {
  uint32_t format = kWholeFormat;
  StoredState stored;
  std::map<RunId, Counts> totals;
  /// If there are any, this one is empty. They are the encoding of another, which has this
  /// checksum.
  uint32_t parts = 0;
  uint64_t sum = 0;
  RunTotals::Sorters sorters;
  MSGPACK_DEFINE(format, stored, totals, parts, sum, sorters)
};

struct Checkpoints::Encoded {
  uint64_t version = 0;
  uint64_t sum = 0;
  std::vector<Bytes> parts;
  Bytes head;
};

std::string checkpoint_name(const Instrument& instrument) {
  return instrument.name + "/book";
}

Checkpoints::Checkpoints(Env& env, blobs::Client& blobs, const Instrument& instrument,
                         size_t part_bytes)
    : env_(env), blobs_(blobs), name_(checkpoint_name(instrument)), part_bytes_(part_bytes) {}

std::string Checkpoints::name_of(size_t part) const {
  return fmt::format("{}/part-{}", name_, part);
}

void Checkpoints::save(const FrameState& frame_state, const RunTotals& totals) {
  if (saving_.waiting()) return;
  const auto encoded = std::make_shared<Encoded>(Encoded{frame_state.next.value});
  saving_ = env_.offload(
      [encoded, frame_state, totals, most = part_bytes_] {
        const Bytes all = encode(
            Head{.stored = {frame_state}, .totals = totals.to_counts(), .sorters = totals.sorters});
        encoded->head = all;
        if (all.size() <= most) return;
        for (size_t begin = 0; begin < all.size(); begin += most) {
          encoded->parts.push_back(all.slice(begin, std::min(most, all.size() - begin)));
        }
        encoded->sum = checksum(all.span());
        encoded->head = encode(Head{.format = kFormatWithParts,
                                    .parts = static_cast<uint32_t>(encoded->parts.size()),
                                    .sum = encoded->sum});
      },
      [this, encoded] { put(encoded, 0); });
}

// Few versions are kept, so a save that has parts is seen through unless another overtakes it: one
// new start after another would push out the parts of the last whole checkpoint.
void Checkpoints::put(const std::shared_ptr<const Encoded>& encoded, size_t part) {
  const bool last = part == encoded->parts.size();
  const auto try_again = [this, encoded, part] {
    saving_ = blobs_.newest(name_, [this, encoded, part](uint64_t newest) {
      if (newest < encoded->version) put(encoded, part);
    });
  };
  saving_ = blobs_.put(
      last ? name_ : name_of(part),
      last ? blobs::Blob{encoded->version, encoded->head}
           : blobs::Blob{version_of_parts(encoded->version, encoded->sum), encoded->parts[part]},
      [=, this](bool saved) {
        if (!saved && !encoded->parts.empty()) {
          saving_ = env_.after(kPartRetryDelay, try_again);
        } else if (!last) {
          put(encoded, part + 1);
        }
      });
}

void Checkpoints::load(Search search) {
  search_ = std::move(search);
  get_head(UINT64_MAX);
}

void Checkpoints::get_head(uint64_t at_most) {
  loading_ = blobs_.get(name_, at_most, [this](std::optional<blobs::Blob> blob) {
    if (!blob || blob->version == 0 || !search_.wanted(blob->version)) {
      return std::exchange(search_, {}).done(std::nullopt);
    }
    std::optional<Head> head = decode<Head>(blob->data);
    if (!head || head->format != kFormatWithParts) return finish(std::move(head), blob->version);
    get_parts(blob->version, head->parts, head->sum, {});
  });
}

void Checkpoints::get_parts(uint64_t version, uint32_t count, uint64_t sum,
                            std::vector<Bytes> parts) {
  if (parts.size() == count) {
    const Bytes all = Bytes::join(parts);
    return finish(checksum(all.span()) == sum ? decode<Head>(all) : std::nullopt, version);
  }
  const uint64_t wanted = version_of_parts(version, sum);
  const auto take = [=, this](std::optional<blobs::Blob> blob) {
    if (blob && blob->version == wanted) {
      std::vector<Bytes> more = parts;
      more.push_back(std::move(blob->data));
      return get_parts(version, count, sum, std::move(more));
    }
    // Newer checkpoints may have pushed it out meanwhile.
    const bool first_miss = version > incomplete_;
    incomplete_ = std::max(incomplete_, version);
    get_head(first_miss ? UINT64_MAX : version - 1);
  };
  loading_ = blobs_.get(name_of(parts.size()), wanted, take);
}

void Checkpoints::finish(std::optional<Head> whole, uint64_t version) {
  if (!whole || whole->format > kWholeFormat) return get_head(version - 1);
  if (!search_.wanted(version)) return std::exchange(search_, {}).done(std::nullopt);
  RunTotals totals;
  if (search_.with_bins) totals.sorters = std::move(whole->sorters);
  for (const auto& [run, counts] : whole->totals) {
    if (search_.with_bins && !totals.add(run, counts)) return get_head(version - 1);
  }
  std::exchange(search_, {}).done(Checkpoint{std::move(whole->stored.state), std::move(totals)});
}

}  // namespace halvard
