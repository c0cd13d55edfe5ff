#pragma once

// An edit that was made while the cluster was stopped is ordered through an ingest, and no run may
// start before that. A host notes such edits where its ingests, and its next `halvard up`, see
// them.

#include <filesystem>
#include <set>
#include <string>

namespace halvard::cluster {

/// By their instruments' names. Throws `Error`.
void note_pending_edits(const std::filesystem::path& run, const std::set<std::string>& instruments);
std::set<std::string> pending_edits(const std::filesystem::path& run);

}  // namespace halvard::cluster
