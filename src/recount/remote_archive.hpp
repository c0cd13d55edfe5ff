#pragma once

#include "shell/network.hpp"
#include "store/file_system.hpp"

namespace halvard::recount {

/// A running archiver's directory, for reading only. Its methods fail for good once the archiver
/// has stayed away for longer than a restart takes.
std::shared_ptr<store::FileSystem> remote_archive(shell::Network network, Address archiver);

}  // namespace halvard::recount
