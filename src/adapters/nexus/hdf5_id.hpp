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
    if (value_ >= 0) H5Idec_ref(value_);
  }
  operator hid_t() const { return value_; }

 private:
  hid_t value_;
};

}  // namespace halvard::nexus
