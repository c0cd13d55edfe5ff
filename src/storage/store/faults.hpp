#pragma once

#include <functional>
#include <memory>

#include "base/time.hpp"
#include "storage/store/file_system.hpp"

namespace halvard::store {

/// What is wrong with a disk. The default is nothing.
struct DiskFault {
  /// Added to every sync.
  Duration delay{};
  /// It reports no free space, and no file can be given more.
  bool full = false;
  bool fail_sync = false;
};

/// `inner`, suffering whatever `fault` returns at each moment. Any thread may call `fault`.
std::shared_ptr<FileSystem> with_faults(std::shared_ptr<FileSystem> inner,
                                        std::function<DiskFault()> fault);

/// A process obeys `inject_fault` only if it was started with this environment variable set to 1.
inline constexpr const char* kFaultSwitch = "HALVARD_DISK_FAULTS";

/// The local file system, for the process that owns `directory`. If `kFaultSwitch` is set, it also
/// suffers whatever is injected there from now on.
std::shared_ptr<FileSystem> file_system_for(const Path& directory);

/// Replaces the fault of the running log node or archiver that owns `directory`. It lasts until it
/// is replaced or the process restarts. Throws `Error` if that process does not obey.
void inject_fault(const Path& directory, const DiskFault& fault);

}  // namespace halvard::store
