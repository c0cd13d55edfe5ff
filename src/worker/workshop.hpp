#pragma once

#include <list>

#include "blobs/client.hpp"
#include "fold/folder.hpp"
#include "windows/context.hpp"

namespace halvard::worker {

/// What all the work of one worker shares.
class Workshop {
 public:
  Workshop(Env& process, const Instrument& described, const log::Roster& roster)
      : env(process),
        instrument(described),
        blobs(blobs::make_client(process, roster.logs, blobs::Search::kNoFurther)),
        roster_(roster) {}

  /// A way into the log, for as long as it is held. Only replays need one, and a link from every
  /// worker to every log node would be tens of thousands in a facility.
  std::shared_ptr<Context> open_log();

  /// Folds under `settings`, or into the histogram `only` with their mask. Tables are kept for the
  /// last few combinations. Returns nothing, and logs an error, if a block is malformed.
  [[nodiscard]] std::optional<Counts> fold(SourceIndex source, const Settings& settings,
                                           std::span<const PulseBlocks> blocks,
                                           const std::optional<HistogramSpec>& only = {});

  Env& env;
  const Instrument& instrument;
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

  log::Roster roster_;
  std::weak_ptr<Context> context_;
  /// Most recently used first.
  std::list<Tables> tables_;
};

}  // namespace halvard::worker
