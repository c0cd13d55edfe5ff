#pragma once

#include "pipeline/ingest/stream/writer_finder.hpp"

namespace halvard::ingest {

/// Gets a command to its stream's writer. An edit of sensors is answered only once every stream of
/// sensors has recorded it too. So a reading that is sent after the answer is judged by the edit,
/// however far its ingest trails the timing stream, and no reading has to wait to find that out.
class CommandErrand {
 public:
  /// Both references outlive it. `done` may destroy it.
  CommandErrand(WriterFinder& writer_finder, const Instrument& instrument, WriterTask order,
                std::function<void(CommandReply)> done);

 private:
  void announce(const CommandReply& reply);

  WriterFinder& writer_finder_;
  const Instrument& instrument_;
  std::function<void(CommandReply)> done_;
  bool edits_sensors_;
  WriterFinder::Errand command_;
  std::map<SourceIndex, std::unique_ptr<WriterFinder::Errand>> announcing_;
};

}  // namespace halvard::ingest
