#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sdk/client/access.hpp"

namespace boost::asio {
class io_context;
}

namespace halvard::client {

struct ViewerOptions {
  Access access;
  std::string instrument;
  /// Resumes after this frame. Without it, frames start now.
  std::optional<uint64_t> after;
  /// Views as JSON, as in docs/reference/api.md. Their ids are their positions.
  std::vector<std::string> views;
  /// Which of the first two gateways is asked for pictures first, modulo 2.
  size_t preferred = 0;
};

/// Any of these may be empty. None may destroy the viewer.
struct ViewerEvents {
  /// Every frame once, in order, as one line of JSON.
  std::function<void(uint64_t seq, std::string_view json)> on_frame;
  /// A whole binary message, which includes frame `seq`. A view's pictures never go back to an
  /// older frame.
  std::function<void(uint32_t view, uint64_t seq, std::string_view picture)> on_picture;
  /// The instrument's state as JSON, about twice a second.
  std::function<void(std::string_view json)> on_state;
  /// A view was refused, no gateway answers, or frame numbers are about to go back because the
  /// cluster was restored from a copy. With `fatal`, as for a wrong token or an unknown instrument,
  /// the viewer has given up.
  std::function<void(const std::string& cause, bool fatal)> on_error;
};

/// Follows an instrument at the first two gateways that answer, and takes each frame from whichever
/// has it first, so losing one costs no time. Pictures come from one of them, and move when it
/// falls behind. It reconnects by itself. Use and destroy it only on the one thread that runs its
/// context.
class Viewer {
 public:
  virtual ~Viewer() = default;
  /// While false it takes no bytes from the network, like a viewer that is stuck.
  virtual void set_reading(bool reading) = 0;
};

std::unique_ptr<Viewer> make_viewer(boost::asio::io_context& io, ViewerOptions options,
                                    ViewerEvents events);

}  // namespace halvard::client
