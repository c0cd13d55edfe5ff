#pragma once

#include "serve/offline/history.hpp"

namespace halvard::offline {

/// The instrument as it was first described, which is what its streams' revisions refer to. A
/// facility file may have been edited since, and the `given` archives may be another cluster's. So
/// it is the archives' own description, unless the cluster's is known to be that.
/// Throws `Error` if the archives disagree, or those of the cluster do not give it.
std::shared_ptr<const Instrument> archived_instrument(const cluster::Cluster& cluster,
                                                      const std::string& name,
                                                      const std::vector<store::Path>& given,
                                                      const Directories& directories);

}  // namespace halvard::offline
