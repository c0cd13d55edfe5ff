#include "cluster/access/former_instruments.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/descriptions.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/spelling.hpp"
#include "model/shares/stripe_names.hpp"
#include "platform/files.hpp"
#include "storage/archive/stream_files.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

fs::path keepers_file(const fs::path& data, const std::string& instrument) {
  return data / "instruments" / (instrument + ".keepers");
}

bool is_filed(const Facility& facility, const std::string& instrument) {
  return std::ranges::count(facility.instruments, instrument, &Instrument::name) > 0;
}

std::vector<std::string> described_but_unfiled(const fs::path& data, const Facility& facility) {
  std::vector<std::string> names;
  std::error_code absent;
  for (const fs::directory_entry& file : fs::directory_iterator(data / "instruments", absent)) {
    const std::string name = file.path().stem();
    if (file.path().extension() == ".toml" && !check_name(name) && !is_filed(facility, name))
      names.push_back(name);
  }
  return names;
}

std::optional<StreamKeepers> read_keepers(const fs::path& data, const std::string& instrument) {
  try {
    return decode<StreamKeepers>(Bytes::copy_of(shell::read_file(keepers_file(data, instrument))));
  } catch (const Error&) {
    return std::nullopt;
  }
}

StreamKeepers keepers_in(const Facility& facility, const std::string& instrument) {
  StreamKeepers keepers = facility.roster().keepers;
  std::erase_if(keepers, [&](const auto& one) { return !one.first.starts_with(instrument + "/"); });
  return keepers;
}

/// Every stream that it can have had, with no keepers.
StreamKeepers possible_streams(const Instrument& instrument, size_t logs) {
  StreamKeepers keepers;
  for (const std::string& stream : archive::streams_of(instrument)) keepers[stream];
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    const size_t stripes = pieces::stripe_count(instrument, source, logs);
    for (uint32_t stripe = 0; stripe < stripes; ++stripe) {
      keepers[pieces::stripe_stream(instrument.stream_of(source), stripe)];
    }
  }
  return keepers;
}

}  // namespace

FormerInstruments read_former_instruments(const fs::path& data, const Facility& facility) {
  FormerInstruments former;
  for (const std::string& name : described_but_unfiled(data, facility)) {
    if (auto keepers = read_keepers(data, name)) former[name] = std::move(*keepers);
  }
  return former;
}

std::vector<std::string> note_former_instruments(const fs::path& data, const Facility* earlier,
                                                 const Facility& facility) {
  std::vector<std::string> problems;
  for (const std::string& name : described_but_unfiled(data, facility)) {
    Instrument instrument;
    try {
      instrument = load_instrument(first_description(data, name));
    } catch (const Error& error) {
      problems.push_back(fmt::format(
          "The description of {}, which has left the facility file, is damaged, so this host does "
          "not look after its archive. Copy it from another host or an archiver, and restart "
          "`halvard up`: {}",
          name, error.what()));
      continue;
    }
    if (earlier != nullptr && earlier->archivers > 0 && is_filed(*earlier, name)) {
      write_former_keepers(data, name, keepers_in(*earlier, name));
    } else if (!read_keepers(data, name)) {
      write_former_keepers(data, name, possible_streams(instrument, facility.logs));
    }
  }
  return problems;
}

void write_former_keepers(const fs::path& data, const std::string& instrument,
                          const StreamKeepers& keepers) {
  shell::write_private_file(keepers_file(data, instrument), encode(keepers).text());
}

FormerInstruments news_of_former(const Facility& own, const FormerInstruments& other) {
  FormerInstruments news;
  for (const auto& [name, theirs] : other) {
    if (check_name(name) || is_filed(own, name)) continue;
    const StreamKeepers known = own.former.contains(name) ? own.former.at(name) : StreamKeepers();
    StreamKeepers merged = known;
    for (const auto& [stream, keepers] : theirs) merged[stream] = std::max(merged[stream], keepers);
    if (merged != known) news[name] = std::move(merged);
  }
  return news;
}

}  // namespace halvard::cluster
