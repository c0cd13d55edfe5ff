#pragma once

#include <map>
#include <memory>
#include <vector>

#include "model/instrument/pixels.hpp"

namespace halvard {

/// The tables that are costly to make, and that sources and versions of the settings have in
/// common. Each is made when it is first asked for.
class LastingTables {
 public:
  using Edges = std::shared_ptr<const std::vector<double>>;

  /// The first description. It outlives this.
  explicit LastingTables(const Instrument& first) : first_(first) {}

  /// Of the source's banks.
  const PixelMap& pixels_of(SourceIndex source, uint32_t makeup);
  /// The description in which the pixel files of the source's banks have been read.
  Instrument described(SourceIndex source, const Revision& revision);
  /// They last for as long as somebody holds them.
  Edges edges_of(const Axis& axis);

 private:
  const Instrument& first_;
  std::map<std::pair<SourceIndex, uint32_t>, PixelMap> pixels_;
  /// By the bank's name, what the first description's files hold.
  std::map<std::string, Bytes> positions_;
  std::map<std::string, Bytes> difcs_;
  std::map<std::string, Bytes> groups_;
  std::vector<std::pair<Axis, Edges::weak_type>> edges_;
};

}  // namespace halvard
