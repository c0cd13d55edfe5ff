#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "base/error.hpp"

namespace halvard::nexus {

enum class Number : uint8_t { kInt32, kUint32, kInt64, kUint64, kDouble };

template <class T>
constexpr Number number_of() {
  static_assert(std::is_same_v<T, double> || (std::is_integral_v<T> && sizeof(T) >= 4));
  if (std::is_same_v<T, double>) return Number::kDouble;
  if (sizeof(T) == 4) return std::is_signed_v<T> ? Number::kInt32 : Number::kUint32;
  return std::is_signed_v<T> ? Number::kInt64 : Number::kUint64;
}

using Shape = std::vector<uint64_t>;

/// Something is in the file, but it is a link to nowhere or the library cannot open it.
class Unreadable : public Error {
 public:
  using Error::Error;
};

/// A group or a dataset of an HDF5 file, which stays open while any of its nodes exists.
/// Every failure is an `Error` that names the node. Use a file's nodes on one thread.
class Node {
 public:
  /// The most numbers that are read from one dataset at once.
  static constexpr uint64_t kMaxRead = uint64_t{1} << 27;

  /// It may be one that a writer is sharing (SWMR).
  static Node open(const std::filesystem::path& file);
  /// Makes a file, and closes it once `fill` has returned and kept none of its nodes. Throws unless
  /// all of it was written.
  static void create(const std::filesystem::path& file,
                     const std::function<void(const Node& root)>& fill);

  const std::string& path() const { return path_; }
  std::string name() const { return path_.substr(path_.rfind('/') + 1); }
  /// The same for two links to one object.
  std::pair<uint64_t, uint64_t> identity() const;
  [[noreturn]] void fail(std::string_view cause) const;

  /// Whether the file is open to a writer, so that its datasets may have been read at unlike
  /// stages.
  bool is_being_written() const;
  bool is_group() const;
  /// Whether the group lists this name, whatever it leads to.
  bool has(const std::string& name) const;
  /// By a relative or an absolute path. Nothing if it is absent. Throws `Unreadable`.
  std::optional<Node> find(const std::string& name) const;
  /// Throws if it is absent.
  Node child(const std::string& name) const;
  Node parent() const;
  std::vector<std::string> names() const;

  /// Empty if there is no such attribute, or it is not text.
  std::string attribute(const char* name) const;
  std::vector<std::string> attribute_texts(const char* name) const;
  /// Empty if there is no such attribute.
  std::vector<double> attribute_numbers(const char* name) const;
  /// Nothing unless it is one number, which may be written as text.
  std::optional<double> attribute_number(const char* name) const;

  Shape shape() const;
  uint64_t size() const;
  bool holds_integers() const;
  bool holds_numbers() const;
  /// The first string of a dataset, or empty if it holds none.
  std::string text() const;
  std::vector<std::string> texts() const;
  /// Throws if any of a dataset was never stored, and so would be read as its fill value.
  void require_stored() const;
  /// Numbers are converted, and those out of range are clamped.
  template <class T>
  std::vector<T> read() const {
    std::vector<T> values(checked_size());
    transfer(number_of<T>(), values.data(), nullptr, std::nullopt, values.size());
    return values;
  }
  /// From a dataset of one dimension.
  template <class T>
  void read(uint64_t first, std::span<T> values) const {
    transfer(number_of<T>(), values.data(), nullptr, first, values.size());
  }

  Node add_group(const std::string& name, const std::string& nexus_class) const;
  void add_link(const std::string& name, const Node& target) const;
  Node add_text(const std::string& name, const std::string& text) const {
    return add_texts(name, {text}, {});
  }
  /// An empty shape makes a scalar.
  Node add_texts(const std::string& name, const std::vector<std::string>& texts,
                 const Shape& shape) const;
  template <class T>
  Node add(const std::string& name, const std::vector<T>& values, const Shape& shape,
           Number stored = number_of<T>()) const {
    Node dataset = add_dataset(name, stored, shape, 0);
    dataset.transfer(number_of<T>(), nullptr, values.data(), std::nullopt, values.size());
    return dataset;
  }
  /// The same, but compressed unless it is small, in the way that every HDF5 library reads.
  template <class T>
  Node add_compressed(const std::string& name, const std::vector<T>& values, const Shape& shape,
                      Number stored = number_of<T>()) const {
    if (values.size() < kLeastCompressed) return add(name, values, shape, stored);
    Node dataset = add_compressed_dataset(name, stored, shape);
    dataset.transfer(number_of<T>(), nullptr, values.data(), std::nullopt, values.size());
    return dataset;
  }
  template <class T>
  Node add(const std::string& name, const std::vector<T>& values) const {
    return add(name, values, {values.size()});
  }
  template <class T>
  Node add_scalar(const std::string& name, T value) const {
    return add(name, std::vector{value}, {});
  }
  /// With a chunk size, its one dimension can grow.
  Node add_dataset(const std::string& name, Number type, const Shape& shape, uint64_t chunk) const;
  template <class T>
  void append(const std::vector<T>& values) const {
    transfer(number_of<T>(), nullptr, values.data(), grow(values.size()), values.size());
  }

  const Node& set(const char* attribute, const std::string& text) const;
  const Node& set_texts(const char* attribute, const std::vector<std::string>& texts) const;
  const Node& set_numbers(const char* attribute, const std::vector<double>& numbers,
                          Number stored = Number::kDouble) const;

 private:
  class Id;
  /// An index of chunks takes the room of some hundred numbers.
  static constexpr size_t kLeastCompressed = 1024;

  Node(int64_t id, std::string path);
  int64_t id() const;
  template <class T>
  T checked(T result, std::string_view action) const;
  std::string path_of(const std::string& name) const;
  uint64_t checked_size() const;
  Node add_compressed_dataset(const std::string& name, Number type, const Shape& shape) const;
  /// Throws unless a virtual dataset's sources exist and fill it.
  void require_sources() const;
  /// Returns the size before.
  uint64_t grow(uint64_t count) const;
  void transfer(Number type, void* to, const void* from, std::optional<uint64_t> first,
                uint64_t count) const;
  void set_strings(const char* attribute, const std::vector<std::string>& texts,
                   const Shape& shape) const;

  std::shared_ptr<Id> id_;
  std::string path_;
};

}  // namespace halvard::nexus
