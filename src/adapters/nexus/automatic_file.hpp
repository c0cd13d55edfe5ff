#pragma once

#include "adapters/nexus/export.hpp"

namespace halvard::nexus {

/// A run's file on its way to the path that an instrument's pattern gives it. Any number of
/// processes may write the same one at once, if each has a number of its own.
class AutomaticFile {
 public:
  /// Whether that file of the run has late events or doubts that a restore has undone.
  using IsUndone = std::function<bool(const std::filesystem::path&)>;

  /// Makes its folders. `writer` is an exporter's number.
  AutomaticFile(const Instrument& instrument, const offline::Run& run, bool is_supplement,
                uint32_t writer);
  /// Removes the partial file, if it is still there.
  ~AutomaticFile();
  AutomaticFile(const AutomaticFile&) = delete;
  AutomaticFile& operator=(const AutomaticFile&) = delete;

  /// A hidden file beside it, to be written first.
  const std::filesystem::path& partial() const { return partial_; }

  /// Gives the partial file its name, and returns that. It replaces only a file of the same run
  /// that holds less. If any other has the name, it takes the first free one that ends in a number.
  /// A fuller file of the same history is an error. `is_undone` tells that from one of another.
  std::filesystem::path publish(const catalogue::Manifest& manifest,
                                const IsUndone& is_undone) const;

  struct Found {
    /// It counts only the run's own late events, so that later ones do not pass for filed.
    catalogue::Manifest manifest;
    /// With any that a restore has undone.
    catalogue::HeldEvents held;
  };
  /// For an empty `supplement`: the run's first file, if that has all the late events which were
  /// deleted. A restore may have undone the record of its being written again.
  std::optional<Found> find_first_with_all(const offline::Run& run,
                                           const catalogue::Manifest& supplement) const;
  /// The run's file with the most events, unless none has any. Both parts have its label's numbers,
  /// but the manifest has no late events if the run's newest came after the file.
  std::optional<Found> find_fullest(const offline::Run& run) const;
  /// The recorded file as it is now, if it has been written again with more, and a restore has
  /// undone the record of that.
  static std::optional<Found> find_grown(const Instrument& instrument, const offline::Run& run,
                                         catalogue::Manifest recorded);

 private:
  std::filesystem::path partial_of(uint32_t writer) const;
  /// A file that has moved to tape keeps its name, which only one that holds all of it may take.
  int first_unused_number(const catalogue::Manifest& manifest) const;
  /// Whether a file at `path` now has this content.
  bool takes_over(const std::filesystem::path& path, const catalogue::Manifest& manifest,
                  const IsUndone& is_undone) const;

  std::string identity_;
  uint32_t writers_;
  std::filesystem::path first_;
  std::filesystem::path wanted_;
  std::filesystem::path partial_;
  /// The run's latest files of this kind.
  std::vector<catalogue::Manifest> recorded_;
};

}  // namespace halvard::nexus
