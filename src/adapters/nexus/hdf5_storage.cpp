// HDF5 reads what was never stored as fill values, without an error. These checks find such data.

#include <fmt/format.h>

#include "adapters/nexus/hdf5_id.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

namespace fs = std::filesystem;

/// For the calls that give a name's length when they have no buffer.
template <class Get>
std::string name_from(Get get) {
  std::string name(std::max<ssize_t>(get(nullptr, 0), 0), '\0');
  get(name.data(), name.size() + 1);
  return name;
}

/// Looks where the library does.
std::optional<fs::path> find_source_file(const fs::path& name, const fs::path& own) {
  if (name == ".") return own;
  for (const fs::path& path :
       {own.parent_path() / name, name, own.parent_path() / name.filename()}) {
    if (fs::exists(path)) return path;
  }
  return std::nullopt;
}

}  // namespace

void Node::require_sources() const {
  const Id layout(H5Dget_create_plist(id()));
  if (H5Pget_layout(layout) != H5D_VIRTUAL) return;
  const fs::path own =
      name_from([&](char* to, size_t room) { return H5Fget_name(id(), to, room); });
  size_t sources = 0;
  H5Pget_virtual_count(layout, &sources);
  uint64_t filled = 0;
  for (size_t at = 0; at < sources; ++at) {
    const std::string file = name_from(
        [&](char* to, size_t room) { return H5Pget_virtual_filename(layout, at, to, room); });
    const std::string dataset = name_from(
        [&](char* to, size_t room) { return H5Pget_virtual_dsetname(layout, at, to, room); });
    const std::optional<fs::path> path = find_source_file(file, own);
    const std::optional<Node> source =
        path ? (*path == own ? *this : open(*path)).find("/" + dataset) : std::nullopt;
    if (!source) fail(fmt::format("its source {} in the file {} is missing", dataset, file));
    // An unlimited mapping has no count, and takes all of its source.
    const hssize_t mapped = H5Sget_select_npoints(Id(H5Pget_virtual_vspace(layout, at)));
    filled += std::min(static_cast<uint64_t>(mapped), source->size());
  }
  if (filled < size())
    fail(fmt::format("its sources hold only {} of its {} values", filled, size()));
}

void Node::require_stored() const {
  require_sources();
  const Id layout(H5Dget_create_plist(id()));
  bool stored = true;
  if (H5Pget_layout(layout) == H5D_CONTIGUOUS) {
    stored = size() == 0 || H5Dget_storage_size(id()) > 0;
  } else if (hsize_t chunk = 0; H5Pget_layout(layout) == H5D_CHUNKED && size() > 0 &&
                                H5Pget_chunk(layout, 1, &chunk) == 1) {
    hsize_t chunks = 0;
    stored =
        H5Dget_num_chunks(id(), Id(H5Dget_space(id())), &chunks) < 0 || chunks * chunk >= size();
  }
  if (!stored) fail("some of its values were never written");
}

}  // namespace halvard::nexus
