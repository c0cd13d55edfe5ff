#include "serve/offline/archived_instrument.hpp"

#include "base/error.hpp"
#include "cluster/access/cluster.hpp"
#include "cluster/access/descriptions.hpp"
#include "model/instrument/load.hpp"
#include "platform/scratch.hpp"
#include "serve/offline/remote_archives.hpp"

namespace halvard::offline {
namespace {

/// Its pixel files are read only when they are needed, so their folder lives as long as it does.
struct FetchedInstrument {
  shell::Scratch folder{std::filesystem::temp_directory_path()};
  Instrument instrument;
};

/// Nothing if they are all of c06fc0c, which kept none.
std::optional<toml::table> description_in(const std::vector<store::Path>& archives,
                                          const std::string& name) {
  std::optional<toml::table> found;
  for (const store::Path& archive : archives) {
    const std::filesystem::path folder = cluster::descriptions_in(archive);
    if (!cluster::keeps_description(folder, name)) continue;
    toml::table one = cluster::first_description(folder, name);
    if (found && cluster::description_digest(one) != cluster::description_digest(*found)) {
      throw Error(
          "{} describes '{}' otherwise than the archive before it; give only those of one cluster",
          archive.string(), name);
    }
    if (!found || load_instrument(one).makeup > load_instrument(*found).makeup)
      found = std::move(one);
  }
  return found;
}

}  // namespace

std::shared_ptr<const Instrument> archived_instrument(const cluster::Cluster& cluster,
                                                      const std::string& name,
                                                      const std::vector<store::Path>& given,
                                                      const Directories& directories) {
  if (const std::optional<toml::table> table = description_in(given, name)) {
    return std::make_shared<const Instrument>(load_instrument(*table));
  }
  if (!cluster.data.empty() || !directories.remote) {
    return std::make_shared<const Instrument>(cluster.facility.instrument(name));
  }
  const std::optional<cluster::DescriptionFiles> files = directories.remote->description();
  if (!files) {
    throw Error("no archiver gives the description of '{}'; use a host's client.toml{}", name,
                directories.silence());
  }
  const auto fetched = std::make_shared<FetchedInstrument>();
  cluster::write_description_files(fetched->folder.path(), name, *files);
  fetched->instrument = load_instrument(cluster::first_description(fetched->folder.path(), name));
  return {fetched, &fetched->instrument};
}

}  // namespace halvard::offline
