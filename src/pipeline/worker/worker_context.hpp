#pragma once

#include <list>
#include <map>

#include "compute/fold/folder.hpp"
#include "model/instrument/instrument.hpp"
#include "storage/blobs/client.hpp"
#include "storage/log/client.hpp"

namespace halvard::worker {

class Rebuild;

/// The sum of a window's parts so far, and of its next part. Nothing if that is nothing, or if
/// either is malformed.
std::optional<Counts> add_part(std::optional<Counts> earlier, std::optional<Counts> part);

/// What all the work of one worker shares.
class WorkerContext {
 public:
  WorkerContext(Env& process, const Instrument& described, const log::Roster& roster)
      : env(process),
        instrument(described),
        blobs(blobs::make_client(process, roster, blobs::Search::kNoFurther)) {}

  /// Tables are kept for the last few settings. Returns nothing, and logs an error, if a block is
  /// malformed.
  [[nodiscard]] std::optional<Counts> fold(SourceIndex source, const Settings& settings,
                                           std::span<const PulseBlocks> blocks);

  Env& env;
  const Instrument& instrument;
  std::unique_ptr<blobs::Client> blobs;
  /// Null while there is no link.
  std::unique_ptr<Link> node;
  /// The rebuilds that have asked the node for a replay, by its id.
  std::map<uint64_t, Rebuild*> replays;
  uint64_t last_replay = 0;

 private:
  struct Tables {
    Tables(LastingTables& lasting, SourceIndex from, const Settings& used)
        : source(from), version(used.version), folder(lasting, from, used) {}

    SourceIndex source;
    uint64_t version;
    Folder folder;
  };

  LastingTables lasting_{instrument};
  /// Most recently used first.
  std::list<Tables> tables_;
};

}  // namespace halvard::worker
