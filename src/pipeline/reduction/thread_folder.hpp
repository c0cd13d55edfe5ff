#pragma once

#include "compute/fold/folder.hpp"
#include "compute/fold/totals.hpp"
#include "formats/piece_listing.hpp"
#include "storage/archive/directory.hpp"

namespace halvard::reduction {

/// A piece, or the events that a record holds itself.
struct Item {
  /// A piece's blocks are empty until they are at hand.
  PulseBlocks pulse;
  std::shared_ptr<const Settings> settings;
  uint32_t stripe = 0;
  Offset number;
  pieces::Mark mark;
  pieces::Listed listed;
};

/// What a job hands to a thread, and gets back.
struct Load {
  SourceIndex source = 0;
  /// Those that this process's archive lacks are left.
  std::vector<Item> items;
  /// The job's so far.
  Counts counts;
  std::string failure;
};

/// One thread's folders for one reduction. It blocks on the disk.
class ThreadFolder {
 public:
  /// `archive` may be null.
  ThreadFolder(std::shared_ptr<const Instrument> instrument,
               std::shared_ptr<archive::Directory> archive)
      : instrument_(std::move(instrument)), archive_(std::move(archive)), tables_(*instrument_) {}

  void fold(Load& load);

 private:
  void fold_items(Load& load);
  Folder& folder_for(SourceIndex source, const Settings& settings);

  std::shared_ptr<const Instrument> instrument_;
  std::shared_ptr<archive::Directory> archive_;
  LastingTables tables_;
  /// By source, with the version of their settings.
  std::map<SourceIndex, std::pair<uint64_t, std::unique_ptr<Folder>>> folders_;
};

}  // namespace halvard::reduction
