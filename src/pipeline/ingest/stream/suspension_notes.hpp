#pragma once

#include "pipeline/ingest/stream/writer_finder.hpp"

namespace halvard::ingest {

/// Adds each suspension of a source to the history of orders, once. The order is in the source's
/// own stream and the history in timing's, so the former keeps it until the latter has it.
class SuspensionNotes {
 public:
  /// All three outlive it.
  SuspensionNotes(const Instrument& instrument, WriterFinder& writer_finder,
                  std::vector<std::unique_ptr<Stream>>& streams)
      : instrument_(instrument), writer_finder_(writer_finder), streams_(streams) {}

  void note(SourceIndex source, const Suspension& suspension) {
    if (noting_.contains(source)) return;
    const Command note{.kind = Command::Kind::kNote,
                       .id = suspension.id,
                       .by = suspension.by,
                       .at = suspension.at,
                       .name = instrument_.sources[source].name,
                       .noted = "close_source",
                       .lasting = true};
    noting_[source] = std::make_unique<WriterFinder::Errand>(
        writer_finder_, WriterTask{.command = note}, [this, source](const CommandReply& reply) {
          const auto over = noting_.extract(source);
          if (EntryComposer* const composer = streams_[source]->entry_composer())
            composer->forget_suspension(reply.id);
        });
  }

 private:
  const Instrument& instrument_;
  WriterFinder& writer_finder_;
  std::vector<std::unique_ptr<Stream>>& streams_;
  std::map<SourceIndex, std::unique_ptr<WriterFinder::Errand>> noting_;
};

}  // namespace halvard::ingest
