#pragma once

#include "ops/supervisor/data_directory.hpp"
#include "ops/supervisor/up.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {

struct StartUp {
  /// Keeps any other `halvard up` out of the data directory.
  shell::Descriptor claim;
  PreparedDirectory prepared;
  /// Whether nothing was running before.
  bool fresh = true;
  /// Whether the data directory is new.
  bool first = true;
  /// Whether the other hosts may have replaced this one while it was off.
  bool may_be_stray = false;
};

/// All that `halvard up` checks and prepares before it starts any process. It makes `options.data`
/// absolute. Throws `Error` if this host must not start.
StartUp prepare_start(UpOptions& options);

}  // namespace halvard::cluster
