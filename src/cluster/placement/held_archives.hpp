#pragma once

// A host that has left the facility file may have the last copy of an archive. So the places
// remember its directories, and when it returns each gets an archiver again. That may have another
// number, since another host may have come to work under the old one.

#include <set>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// The part of the places that is `Facility::archive_notes`.
Places archive_notes_in(const Places& places);

/// Whether any host has left with an archive, and not returned.
bool has_left_archives(const Places& places);

/// Whether the archiver has only ever been an idle successor on its host, and so holds nothing.
bool is_idle_archiver(const Places& places, size_t archiver);

/// Gives `next` its notes, and further archivers if it has too few for the directories that the
/// `listed` hosts hold.
void follow_archives(const Places& before, const std::set<std::string>& listed, Places& next);

}  // namespace halvard::cluster
