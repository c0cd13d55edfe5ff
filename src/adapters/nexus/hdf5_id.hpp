#pragma once

#include <hdf5.h>

#include "adapters/nexus/hdf5.hpp"

namespace halvard::nexus {

/// Owns any kind of HDF5 identifier.
class Node::Id {
 public:
  explicit Id(hid_t value) : value_(value) {}
  Id(const Id&) = delete;
  Id& operator=(const Id&) = delete;
  ~Id() {
    if (value_ >= 0 && H5Idec_ref(value_) < 0) note_failed_close();
  }
  operator hid_t() const { return value_; }

  /// Why one could not be closed on this thread, if one could not since this was last emptied.
  /// Closing writes what the library has buffered, and what it fails to write is gone.
  static std::optional<std::string>& failed_close();

 private:
  static void note_failed_close();

  hid_t value_;
};

}  // namespace halvard::nexus
