#pragma once

#include "shell/network.hpp"
#include "store/file_system.hpp"

namespace halvard::recount {

/// A running archiver's directory, for reading only. Its methods throw `Error` if the archiver
/// stays away for longer than a restart takes.
std::shared_ptr<store::FileSystem> remote_archive(shell::Network network, Address archiver);

}  // namespace halvard::recount
