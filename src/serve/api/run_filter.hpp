#pragma once

#include <map>
#include <string>

#include "formats/frame_commit.hpp"

namespace halvard::gateway {

/// Whether it equals the text, or has it in its list.
bool field_is(const RunField& field, const std::string& wanted);

/// What the runs of a search must all have.
class RunFilter {
 public:
  /// Takes `title`, `field.NAME` and `sensor.NAME` out of a query. Throws a `Refusal`.
  static RunFilter take_from(std::map<std::string, std::string>& query);

  bool empty() const { return title_.empty() && fields_.empty() && means_.empty(); }
  bool passes(const RunSummary& run) const;

 private:
  /// A part of it, in any case.
  std::string title_;
  std::map<std::string, std::string> fields_;
  std::map<std::string, ValueRange> means_;
};

}  // namespace halvard::gateway
