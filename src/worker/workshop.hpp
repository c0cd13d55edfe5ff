#pragma once

#include <list>

#include "blobs/client.hpp"
#include "fold/folder.hpp"
#include "windows/context.hpp"

namespace halvard::worker {

/// What all the work of one worker shares.
class Workshop {
 public:
  Workshop(Env& env, const Instrument& instrument, const log::Roster& roster)
      : context(env, instrument, roster), blobs(blobs::make_client(env, roster.logs)) {}

  /// Folds under `settings`, or into the histogram `only` with their mask. Tables are kept for the
  /// last few combinations. Returns nothing, and logs an error, if a block is malformed.
  [[nodiscard]] std::optional<Counts> fold(SourceIndex source, const Settings& settings,
                                           std::span<const PulseBlocks> blocks,
                                           const std::optional<HistogramSpec>& only = {});

  Context context;
  std::unique_ptr<blobs::Client> blobs;

 private:
  struct Tables {
    Tables(const Instrument& instrument, SourceIndex from, Settings used, HistogramId single)
        : source(from),
          settings(std::move(used)),
          only(single),
          folder(instrument, from, settings) {}

    SourceIndex source;
    Settings settings;
    HistogramId only;
    Folder folder;
  };

  /// Most recently used first.
  std::list<Tables> tables_;
};

}  // namespace halvard::worker
