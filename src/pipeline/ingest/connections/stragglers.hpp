#pragma once

#include <map>
#include <memory>

#include "formats/source_record.hpp"
#include "pipeline/ingest/stream/writer_finder.hpp"

namespace halvard::ingest {

/// A connected source's own ingest sees to its stream well within this, and without a takeover.
inline constexpr Duration kStragglerGrace = 500ms;

/// Signs off the sources that a restart of timing has left behind, because they were not connected.
/// It does the same for retired ones. Every ingest does so, also when it starts, so none that fails
/// halfway leaves one waited for.
class Stragglers {
 public:
  /// All four outlive it.
  Stragglers(Env& env, log::Client& log, const Instrument& instrument, WriterFinder& writer_finder)
      : env_(env), log_(log), instrument_(instrument), writer_finder_(writer_finder) {}

  /// Timing is in this era.
  void follow(Era era);
  /// Takes each record of timing.
  void sign_off_retired(const Record& record);

 private:
  void look_at(SourceIndex source);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  WriterFinder& writer_finder_;
  /// Under the log's makeup, if that is a later one.
  std::optional<Instrument> remade_;
  Era era_ = 0;
  Pending grace_;
  std::map<SourceIndex, std::unique_ptr<log::Reader>> readers_;
  std::map<SourceIndex, std::unique_ptr<WriterFinder::Errand>> errands_;
  /// By retired source, how often it is known to have joined when it was last signed off.
  std::map<SourceIndex, uint64_t> retired_joins_;
  std::map<SourceIndex, std::unique_ptr<WriterFinder::Errand>> retiring_;
};

}  // namespace halvard::ingest
