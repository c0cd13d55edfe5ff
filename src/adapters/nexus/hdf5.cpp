#include "adapters/nexus/hdf5.hpp"

#include <hdf5.h>

#include <algorithm>
#include <array>

#include "adapters/nexus/hdf5_id.hpp"
#include "base/error.hpp"
#include "base/parse_number.hpp"

namespace halvard::nexus {

namespace {

/// For each dataset. Pulses are read one at a time, and must not unpack a chunk again for each.
constexpr size_t kChunkCacheBytes = size_t{32} << 20;
constexpr size_t kMaxTextBytes = size_t{64} << 20;

void prepare_library() {
  // Its exit handler crashes on a file that could not be closed.
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

/// The innermost entry of the library's error stack, unless one names a missing filter.
std::string last_cause() {
  std::string cause;
  const auto visit = [](unsigned depth, const H5E_error2_t* error, void* text) {
    const std::string_view description = error->desc != nullptr ? error->desc : "";
    if (depth == 0 || description.starts_with("required filter"))
      *static_cast<std::string*>(text) = description;
    return herr_t{0};
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, visit, &cause);
  if (cause.starts_with("required filter")) return cause + "; install its HDF5 plugin";
  constexpr std::string_view kSystemCause = "error message = '";
  const size_t at = cause.find(kSystemCause);
  if (at == std::string::npos) return cause;
  cause.erase(0, at + kSystemCause.size());
  return cause.substr(0, cause.find('\''));
}

hid_t type_of(Number type) {
  return std::array{H5T_NATIVE_INT32, H5T_NATIVE_UINT32, H5T_NATIVE_INT64, H5T_NATIVE_UINT64,
                    H5T_NATIVE_DOUBLE}
      .at(static_cast<size_t>(type));
}

hid_t make_space(const Shape& shape, bool can_grow = false) {
  if (shape.empty()) return H5Screate(H5S_SCALAR);
  const std::vector<hsize_t> sizes(shape.begin(), shape.end());
  const hsize_t unlimited = H5S_UNLIMITED;
  return H5Screate_simple(static_cast<int>(sizes.size()), sizes.data(),
                          can_grow ? &unlimited : nullptr);
}

hid_t make_text_type() {
  const hid_t type = H5Tcopy(H5T_C_S1);
  H5Tset_size(type, H5T_VARIABLE);
  H5Tset_cset(type, H5T_CSET_UTF8);
  return type;
}

/// The strings that `read(buffer)` gives, whether they have a fixed length or not.
template <class Read>
std::vector<std::string> read_texts(const Node& node, hid_t type, hid_t space, Read read) {
  const hssize_t count = H5Sget_simple_extent_npoints(space);
  if (H5Tget_class(type) != H5T_STRING || count < 1) return {};
  const size_t size = H5Tget_size(type);
  if (size == 0) return {};
  if (static_cast<size_t>(count) > kMaxTextBytes / size)
    node.fail(fmt::format("it has over {} MiB of text", kMaxTextBytes >> 20U));
  std::vector<std::string> texts;
  if (H5Tis_variable_str(type) > 0) {
    std::vector<char*> held(count);
    read(static_cast<void*>(held.data()));
    for (const char* text : held) texts.emplace_back(text != nullptr ? text : "");
    H5Dvlen_reclaim(type, space, H5P_DEFAULT, static_cast<void*>(held.data()));
  } else {
    std::string all(size * count, '\0');
    read(all.data());
    for (size_t at = 0; at < all.size(); at += size) texts.push_back(all.substr(at, size));
  }
  for (std::string& text : texts) {
    text.resize(std::min(text.size(), text.find('\0')));
    text.resize(text.find_last_not_of(' ') + 1);
  }
  return texts;
}

std::string first_of(const std::vector<std::string>& texts) {
  return texts.empty() ? "" : texts.front();
}

/// Without times in it, the same content makes the same file.
hid_t make_layout() {
  const hid_t layout = H5Pcreate(H5P_DATASET_CREATE);
  H5Pset_obj_track_times(layout, false);
  return layout;
}

}  // namespace

std::optional<std::string>& Node::Id::failed_close() {
  thread_local std::optional<std::string> cause;
  return cause;
}

void Node::Id::note_failed_close() {
  if (!failed_close()) failed_close() = last_cause();
}

Node::Node(int64_t id, std::string path) : id_(std::make_shared<Id>(id)), path_(std::move(path)) {}

int64_t Node::id() const {
  return *id_;
}

void Node::fail(std::string_view cause) const {
  throw Error("{}: {}", path_.empty() ? "/" : path_, cause);
}

template <class T>
T Node::checked(T result, std::string_view action) const {
  if (result < 0) fail(fmt::format("cannot {}: {}", action, last_cause()));
  return result;
}

Node Node::open(const std::filesystem::path& file) {
  prepare_library();
  const Id access(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_cache(access, 0, 1009, kChunkCacheBytes, 1);
  const Id opened(H5Fopen(file.c_str(), H5F_ACC_RDONLY, access));
  if (opened >= 0) return {H5Oopen(opened, "/", H5P_DEFAULT), ""};
  const std::string cause = last_cause();
  const Id shared(H5Fopen(file.c_str(), H5F_ACC_RDONLY | H5F_ACC_SWMR_READ, access));
  // A shared reader does not check the file's length, so it must not stand in for a cut file.
  const bool is_open = cause.starts_with("file is already open for write");
  if (is_open && shared >= 0) return {H5Oopen(shared, "/", H5P_DEFAULT), ""};
  if (is_open || cause == std::generic_category().message(EWOULDBLOCK)) {
    throw Error("{} is being written, or its writer died; try again once it is closed",
                file.string());
  }
  throw Error("cannot read {} as HDF5: {}", file.string(), cause);
}

bool Node::is_being_written() const {
  unsigned intent = 0;
  checked(H5Fget_intent(Id(H5Iget_file_id(id())), &intent), "ask how it was opened");
  return (intent & H5F_ACC_SWMR_READ) != 0;
}

void Node::create(const std::filesystem::path& file,
                  const std::function<void(const Node& root)>& fill) {
  prepare_library();
  Id::failed_close().reset();
  const Id access(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_cache(access, 0, 1, 0, 1);
  // Small datasets are then written at once, so that a failure names them.
  H5Pset_sieve_buf_size(access, 0);
  {
    const Id created(H5Fcreate(file.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access));
    if (created < 0) throw Error("cannot create {}: {}", file.string(), last_cause());
    const Node root(H5Oopen(created, "/", H5P_DEFAULT), "");
    fill(root);
    root.checked(H5Fflush(created, H5F_SCOPE_GLOBAL), "write");
  }
  if (const auto& cause = Id::failed_close()) {
    throw Error("cannot write {}: {}", file.string(), *cause);
  }
}

std::pair<uint64_t, uint64_t> Node::identity() const {
  H5G_stat_t status;
  checked(H5Gget_objinfo(id(), ".", true, &status), "identify it");
  return {status.fileno[0], status.objno[0]};
}

bool Node::is_group() const {
  return H5Iget_type(id()) == H5I_GROUP;
}

std::string Node::path_of(const std::string& name) const {
  return name.starts_with('/') ? name : path_ + "/" + name;
}

bool Node::has(const std::string& name) const {
  return is_group() && checked(H5Lexists(id(), name.c_str(), H5P_DEFAULT), "list it") > 0;
}

std::optional<Node> Node::find(const std::string& name) const {
  const hid_t found = H5Oopen(id(), name.c_str(), H5P_DEFAULT);
  if (found >= 0) return Node(found, path_of(name));
  const std::string cause = last_cause();
  if (const size_t slash = name.rfind('/'); slash != std::string::npos && name != "/") {
    const std::optional<Node> above = find(name.substr(0, std::max<size_t>(slash, 1)));
    return above ? above->find(name.substr(slash + 1)) : std::nullopt;
  }
  if (name.empty() || !has(name)) return std::nullopt;
  H5L_info_t link;
  checked(H5Lget_info(id(), name.c_str(), &link, H5P_DEFAULT), "list it");
  if (link.type != H5L_TYPE_HARD && H5Oexists_by_name(id(), name.c_str(), H5P_DEFAULT) <= 0)
    throw Unreadable("{} is a broken link", path_of(name));
  throw Unreadable("{} is damaged, or needs a later HDF5 than {}.{} ({})", path_of(name),
                   H5_VERS_MAJOR, H5_VERS_MINOR, cause);
}

Node Node::child(const std::string& name) const {
  return {checked(H5Oopen(id(), name.c_str(), H5P_DEFAULT), "open " + name), path_of(name)};
}

Node Node::parent() const {
  const std::string above = path_.substr(0, path_.rfind('/'));
  return {checked(H5Oopen(id(), (above + "/").c_str(), H5P_DEFAULT), "open its group"), above};
}

std::vector<std::string> Node::names() const {
  std::vector<std::string> found;
  const auto visit = [](hid_t /*group*/, const char* name, const H5L_info_t* /*link*/, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return herr_t{0};
  };
  checked(H5Literate(id(), H5_INDEX_NAME, H5_ITER_INC, nullptr, visit, &found), "list it");
  return found;
}

std::string Node::attribute(const char* name) const {
  return first_of(attribute_texts(name));
}

std::vector<std::string> Node::attribute_texts(const char* name) const {
  if (H5Aexists(id(), name) <= 0) return {};
  const Id found(checked(H5Aopen(id(), name, H5P_DEFAULT), "read an attribute"));
  const Id type(H5Aget_type(found));
  return read_texts(*this, type, Id(H5Aget_space(found)), [&](void* to) {
    checked(H5Aread(found, type, to), fmt::format("read '{}'", name));
  });
}

std::optional<double> Node::attribute_number(const char* name) const {
  if (const std::string text = attribute(name); !text.empty()) {
    const std::optional<double> number = parse_number<double>(text);
    if (!number) fail(fmt::format("its '{}' is {:?}, and no number", name, text));
    return number;
  }
  const std::vector<double> numbers = attribute_numbers(name);
  return numbers.size() == 1 ? std::optional(numbers[0]) : std::nullopt;
}

std::vector<double> Node::attribute_numbers(const char* name) const {
  if (H5Aexists(id(), name) <= 0) return {};
  const Id found(checked(H5Aopen(id(), name, H5P_DEFAULT), "read an attribute"));
  const hssize_t count = H5Sget_simple_extent_npoints(Id(H5Aget_space(found)));
  if (count < 1 || static_cast<uint64_t>(count) > kMaxRead) return {};
  std::vector<double> values(count);
  checked(H5Aread(found, H5T_NATIVE_DOUBLE, values.data()),
          fmt::format("read '{}' as numbers", name));
  return values;
}

Shape Node::shape() const {
  const Id space(checked(H5Dget_space(id()), "read it as a dataset"));
  if (H5Sget_simple_extent_type(space) == H5S_NULL) return {0};
  std::vector<hsize_t> sizes(checked(H5Sget_simple_extent_ndims(space), "read its shape"));
  H5Sget_simple_extent_dims(space, sizes.data(), nullptr);
  return {sizes.begin(), sizes.end()};
}

uint64_t Node::size() const {
  uint64_t count = 1;
  for (const uint64_t extent : shape()) {
    if (__builtin_mul_overflow(count, extent, &count)) fail("its shape is impossibly large");
  }
  return count;
}

uint64_t Node::checked_size() const {
  if (size() > kMaxRead)
    fail(fmt::format("it has {} values, and the limit is {}", size(), kMaxRead));
  require_sources();
  return size();
}

bool Node::holds_integers() const {
  if (is_group()) return false;
  // h5py writes booleans as an enumeration.
  const H5T_class_t kind = H5Tget_class(Id(H5Dget_type(id())));
  return kind == H5T_INTEGER || kind == H5T_ENUM;
}

bool Node::holds_numbers() const {
  return holds_integers() || (!is_group() && H5Tget_class(Id(H5Dget_type(id()))) == H5T_FLOAT);
}

std::string Node::text() const {
  return first_of(texts());
}

std::vector<std::string> Node::texts() const {
  if (is_group()) return {};
  const Id type(H5Dget_type(id()));
  return read_texts(*this, type, Id(H5Dget_space(id())), [&](void* to) {
    checked(H5Dread(id(), type, H5S_ALL, H5S_ALL, H5P_DEFAULT, to), "read its text");
  });
}

void Node::transfer(Number type, void* to, const void* from, std::optional<uint64_t> first,
                    uint64_t count) const {
  if (count == 0) return;
  const Id stored(checked(H5Dget_space(id()), "read it as a dataset"));
  if (first) {
    if (H5Sget_simple_extent_ndims(stored) != 1) fail("it must have one dimension");
    const std::array<hsize_t, 2> slab{*first, count};
    H5Sselect_hyperslab(stored, H5S_SELECT_SET, slab.data(), nullptr, &slab[1], nullptr);
  }
  // Between spaces of unlike shapes, the library maps chunks one number at a time.
  const bool is_whole = !first && std::cmp_equal(H5Sget_simple_extent_npoints(stored), count);
  const Id memory(is_whole ? H5Scopy(stored) : make_space({count}));
  if (to != nullptr) {
    checked(H5Dread(id(), type_of(type), memory, stored, H5P_DEFAULT, to), "read its numbers");
  } else {
    checked(H5Dwrite(id(), type_of(type), memory, stored, H5P_DEFAULT, from), "write");
  }
}

Node Node::add_group(const std::string& name, const std::string& nexus_class) const {
  const Node group(
      checked(H5Gcreate2(id(), name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT), "add " + name),
      path_of(name));
  return group.set("NX_class", nexus_class);
}

void Node::add_link(const std::string& name, const Node& target) const {
  checked(H5Olink(target.id(), id(), name.c_str(), H5P_DEFAULT, H5P_DEFAULT), "add " + name);
}

Node Node::add_texts(const std::string& name, const std::vector<std::string>& texts,
                     const Shape& shape) const {
  const Id type(make_text_type());
  const Id layout(make_layout());
  const Id space(make_space(shape));
  Node dataset(
      checked(H5Dcreate2(id(), name.c_str(), type, space, H5P_DEFAULT, layout, H5P_DEFAULT),
              "add " + name),
      path_of(name));
  std::vector<const char*> letters(texts.size());
  std::ranges::transform(texts, letters.begin(), &std::string::c_str);
  checked(H5Dwrite(dataset.id(), type, H5S_ALL, H5S_ALL, H5P_DEFAULT,
                   static_cast<const void*>(letters.data())),
          "write " + name);
  return dataset;
}

Node Node::add_dataset(const std::string& name, Number type, const Shape& shape,
                       uint64_t chunk) const {
  const Id layout(make_layout());
  const hsize_t chunk_size = chunk;
  if (chunk > 0) H5Pset_chunk(layout, 1, &chunk_size);
  H5Pset_fill_time(layout, H5D_FILL_TIME_NEVER);
  const Id space(make_space(shape, chunk > 0));
  return {checked(H5Dcreate2(id(), name.c_str(), type_of(type), space, H5P_DEFAULT, layout,
                             H5P_DEFAULT),
                  "add " + name),
          path_of(name)};
}

Node Node::add_compressed_dataset(const std::string& name, Number type, const Shape& shape) const {
  // So that a chunk fits in a reader's cache, which has 1 MiB by default.
  uint64_t room = uint64_t{1} << 16;
  std::vector<hsize_t> chunk(shape.size());
  for (size_t axis = shape.size(); axis-- > 0;) {
    const uint64_t chunks = (shape[axis] + room - 1) / room;
    chunk[axis] = (shape[axis] + chunks - 1) / chunks;
    room /= chunk[axis];
  }
  const Id layout(make_layout());
  H5Pset_chunk(layout, static_cast<int>(chunk.size()), chunk.data());
  H5Pset_shuffle(layout);
  H5Pset_deflate(layout, 1);
  return {checked(H5Dcreate2(id(), name.c_str(), type_of(type), Id(make_space(shape)), H5P_DEFAULT,
                             layout, H5P_DEFAULT),
                  "add " + name),
          path_of(name)};
}

uint64_t Node::grow(uint64_t count) const {
  const hsize_t after = size() + count;
  checked(H5Dset_extent(id(), &after), "grow");
  return after - count;
}

void Node::set_strings(const char* attribute, const std::vector<std::string>& texts,
                       const Shape& shape) const {
  std::vector<const char*> letters;
  letters.reserve(texts.size());
  for (const std::string& text : texts) letters.push_back(text.c_str());
  const Id type(make_text_type());
  const Id made(
      checked(H5Acreate2(id(), attribute, type, Id(make_space(shape)), H5P_DEFAULT, H5P_DEFAULT),
              "add an attribute"));
  checked(H5Awrite(made, type, static_cast<const void*>(letters.data())), "write an attribute");
}

const Node& Node::set(const char* attribute, const std::string& text) const {
  set_strings(attribute, {text}, {});
  return *this;
}

const Node& Node::set_texts(const char* attribute, const std::vector<std::string>& texts) const {
  set_strings(attribute, texts, {texts.size()});
  return *this;
}

const Node& Node::set_numbers(const char* attribute, const std::vector<double>& numbers,
                              Number stored) const {
  const Id space(make_space({numbers.size()}));
  const Id made(
      checked(H5Acreate2(id(), attribute, type_of(stored), space, H5P_DEFAULT, H5P_DEFAULT),
              "add an attribute"));
  checked(H5Awrite(made, H5T_NATIVE_DOUBLE, numbers.data()), "write an attribute");
  return *this;
}

}  // namespace halvard::nexus
