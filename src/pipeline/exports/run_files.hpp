#pragma once

// What a run's record says of the files that exporters write.

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/entry.hpp"
#include "pipeline/exports/messages.hpp"

namespace halvard::exports {

/// Without what people have exported by hand, which they may have deleted since.
catalogue::Record with_own_files(const catalogue::Record& record);

/// The path, size and checksum of each that they have written. One may be listed twice.
std::vector<catalogue::Manifest> files_of(const catalogue::Record& record);

/// The job that the run needs, if any.
std::optional<Job> job_for(const Instrument& instrument, const catalogue::Record& record);

/// The file that further late events would replace.
struct NewestFile {
  std::string path;
  uint64_t bytes = 0;
  int64_t noted_ns = 0;
  bool is_supplement = false;
};
std::optional<NewestFile> newest_file_of(const catalogue::Record& record);

/// Whether the exporters' files hold all the run's events, and state all its doubts.
bool is_filed_whole(const Instrument& instrument, const catalogue::Record& record);

/// Returns false, and changes nothing, if the record has something better or is of another run.
bool record_outcome(const Instrument& instrument, const Job& job, const Outcome& outcome,
                    int64_t time_ns, catalogue::Record& record);

}  // namespace halvard::exports
