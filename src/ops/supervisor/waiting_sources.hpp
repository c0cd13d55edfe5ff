#pragma once

#include <filesystem>

namespace halvard::cluster {

/// Once this program has opened a directory, the release that wrote it cannot. So if that release's
/// sources spoke another protocol, this first listens where its ingests did. Throws `Error` if such
/// a source still waits for them, since nothing else could save what it holds.
void refuse_to_strand_sources(const std::filesystem::path& data);

}  // namespace halvard::cluster
