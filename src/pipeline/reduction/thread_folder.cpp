#include "pipeline/reduction/thread_folder.hpp"

#include <system_error>

#include "base/error.hpp"
#include "model/shares/stripe_names.hpp"

namespace halvard::reduction {
namespace {

/// One read from the disk, and one fold.
constexpr size_t kPileBytes = size_t{2} << 20;

/// One stripe in this process's archive, read in rising order.
class OwnStripe {
 public:
  OwnStripe(const archive::Directory* archive, const std::string& stream) {
    if (archive != nullptr && archive->streams.now().contains(stream))
      files_ = archive->streams.now().at(stream)->reader();
  }

  /// Empty unless the archive has exactly the listed piece.
  Bytes blocks_of(const Item& item) try {
    if (!files_) return {};
    if (item.number - first_ >= entries_.size()) {
      entries_ = files_->read(item.number, kPileBytes);
      first_ = item.number;
    }
    const Bytes blocks = entries_.empty() ? Bytes() : entries_[item.number - first_].body;
    return checksum(blocks.span()) == item.listed.hash ? blocks : Bytes();
  } catch (const std::system_error&) {
    files_.reset();
    return {};
  }

 private:
  std::unique_ptr<archive::StreamFiles> files_;
  Offset first_;
  std::vector<log::Entry> entries_;
};

}  // namespace

void ThreadFolder::fold(Load& load) try { fold_items(load); } catch (const std::exception& error) {
  load.failure = error.what();
}

void ThreadFolder::fold_items(Load& load) {
  const std::string stream = instrument_->stream_of(load.source);
  Totals totals;
  const auto add = [&](const std::optional<Counts>& counts) {
    if (!counts || !totals.add(*counts)) throw Error("some events of {} are malformed", stream);
  };
  add(load.counts);
  std::shared_ptr<const Settings> settings;
  std::vector<PulseBlocks> pile;
  size_t bytes = 0;
  const auto fold_pile = [&] {
    if (!pile.empty()) add(folder_for(load.source, *settings).fold(pile));
    pile.clear();
    bytes = 0;
  };
  std::map<uint32_t, OwnStripe> stripes;
  for (Item& item : std::exchange(load.items, {})) {
    if (item.listed.blocks > 0 && item.pulse.blocks.empty()) {
      const auto own = stripes.try_emplace(item.stripe, archive_.get(),
                                           pieces::stripe_stream(stream, item.stripe));
      item.pulse.blocks = own.first->second.blocks_of(item);
      if (item.pulse.blocks.empty()) {
        load.items.push_back(std::move(item));
        continue;
      }
    }
    if (item.settings != settings || bytes >= kPileBytes) fold_pile();
    settings = item.settings;
    bytes += item.pulse.blocks.size();
    pile.push_back(std::move(item.pulse));
  }
  fold_pile();
  load.counts = totals.to_counts();
}

Folder& ThreadFolder::folder_for(SourceIndex source, const Settings& settings) {
  auto& [version, folder] = folders_[source];
  // The old one goes last, so that the new one takes over what they have in common.
  if (std::exchange(version, settings.version) != settings.version || !folder)
    folder = std::make_unique<Folder>(tables_, source, settings, /*sensors_known=*/true);
  return *folder;
}

}  // namespace halvard::reduction
