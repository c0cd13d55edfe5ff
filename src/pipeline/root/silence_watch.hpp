#pragma once

#include "pipeline/frames/frame_state.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard::root {

/// Has a source of sensors suspended once it has held windows back for its silence limit. Only the
/// time between writes to that source's own stream counts, so the limit runs only while the source
/// could have been heard. A new root begins it again.
class SilenceWatch {
 public:
  /// All that it is given outlives it.
  SilenceWatch(Context& context, const FrameState& frame_state, CommandClient& commands,
               SourceIndex source);

 private:
  void rest();
  void look();
  void take_proof(const CommandReply& reply);
  void suspend(Pulse told_end);

  Env& env_;
  const SourceSpec& spec_;
  const FrameState& frame_state_;
  CommandClient& commands_;
  SourceIndex source_;
  /// The first pulse that it held back at the last look.
  std::optional<Pulse> held_from_;
  struct Silence {
    Pulse told_end;
    Instant since;
    Instant proved_at;
  };
  std::optional<Silence> silence_;
  Pending step_;
};

}  // namespace halvard::root
