#pragma once

#include <cstdint>

namespace halvard::store {

/// This much of a disk is always left to others, such as etcd.
inline constexpr uint64_t kLeftToOthersBytes = uint64_t{256} << 20;

}  // namespace halvard::store
