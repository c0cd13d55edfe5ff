#pragma once

#include <filesystem>

namespace halvard::cluster {

/// Once this program has opened a directory, the release that wrote it cannot. So if that release's
/// sources spoke another protocol, nothing could save what they hold. Throws `Error` if one knocks
/// where its ingests were, or has not signed off by the hosts' logs, which it may wait for.
/// `sources_ended` is the operator's word that the latter have ended.
void refuse_to_strand_sources(const std::filesystem::path& data, bool sources_ended);

}  // namespace halvard::cluster
