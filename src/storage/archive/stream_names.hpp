#pragma once

#include <string>

#include "model/instrument/instrument.hpp"

namespace halvard::archive {

/// Whether the stream is the parent, or is named as that and a slash and more.
inline bool is_within(const std::string& stream, const std::string& parent) {
  return stream.starts_with(parent) &&
         (stream.size() == parent.size() || stream[parent.size()] == '/');
}

inline bool has_events(const Instrument& instrument, const std::string& stream) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (is_within(stream, instrument.stream_of(source))) {
      return instrument.sources[source].has_events();
    }
  }
  return false;
}

}  // namespace halvard::archive
