#pragma once

#include <functional>
#include <memory>

#include "model/instrument/instrument.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "pipeline/frames/run_totals.hpp"
#include "storage/blobs/client.hpp"

namespace halvard {

/// Of the blob whose version N has the state that the frame stream's first N entries lead to.
std::string checkpoint_name(const Instrument& instrument);

struct Checkpoint {
  FrameState frame_state;
  RunTotals totals;
};

/// An instrument's checkpoints on the log nodes. The log keeps every frame after the newest, so
/// none may be too large to save: a large one goes in parts, and then a head that names them.
class Checkpoints {
 public:
  static constexpr size_t kPartBytes = size_t{64} << 20;

  struct Search {
    bool with_bins = true;
    /// Whether the checkpoint of that version is still of any use.
    std::function<bool(uint64_t)> wanted;
    std::function<void(std::optional<Checkpoint>)> done;
  };

  Checkpoints(Env& env, blobs::Client& blobs, const Instrument& instrument,
              size_t part_bytes = kPartBytes);

  /// In the background. Does nothing while a save is under way.
  void save(const FrameState& frame_state, const RunTotals& totals);
  /// Finds the newest that is intact. It ends any earlier search.
  void load(Search search);

 private:
  struct Head;
  struct Encoded;

  std::string name_of(size_t part) const;
  void put(const std::shared_ptr<const Encoded>& encoded, size_t part);
  void get_head(uint64_t at_most);
  void get_parts(uint64_t version, uint32_t count, uint64_t sum, std::vector<Bytes> parts);
  void finish(std::optional<Head> whole, uint64_t version);

  Env& env_;
  blobs::Client& blobs_;
  std::string name_;
  size_t part_bytes_;
  Pending saving_;
  Search search_;
  /// The newest whose parts were not all there.
  uint64_t incomplete_ = 0;
  Pending loading_;
};

}  // namespace halvard
