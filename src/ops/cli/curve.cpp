#include <fstream>

#include "model/instrument/spelling.hpp"
#include "ops/cli/file_notes.hpp"
#include "ops/cli/sum_query.hpp"
#include "ops/cli/verbs.hpp"

namespace halvard::cli {
namespace {

/// An option that is passed on as the query's key of the same name.
struct CurveKey {
  const char* option;
  const char* type;
  const char* summary;
};

constexpr std::array kCurveKeys{
    CurveKey{"also", "RUNS", "Add these runs to it, such as 3,4"},
    CurveKey{"background", "RUNS", "Subtract these, such as an empty can"},
    CurveKey{"background-scale", "NUMBER", "Times this"},
    CurveKey{"background-histogram", "NAME", "Their histogram, if it is another"},
    CurveKey{"reference", "RUNS", "Divide by these, such as vanadium or a direct beam"},
    CurveKey{"reference-background", "RUNS", "Less these"},
    CurveKey{"reference-histogram", "NAME", "Their histogram, if it is another"},
    CurveKey{"incident", "NAME", "Divide by solid angle and this monitor's histogram"},
    CurveKey{"transmitted", "NAME", "That of a monitor behind the sample"},
    CurveKey{"empty-beam", "RUN", "The run whose transmission is 1"},
    CurveKey{"transmission-run", "RUN", "Take the sample's transmission from this run"},
    CurveKey{"background-transmission-run", "RUN", "And the background's from this"},
    CurveKey{"thickness", "CM", "Divide by the sample's thickness"},
    CurveKey{"scale", "NUMBER", "Multiply by this, such as the monitor's efficiency"},
    CurveKey{"angle", "DEGREES", "Turn wavelengths into Qz at this angle of incidence"},
    CurveKey{"asymmetry", "UP,DOWN", "Give the asymmetry of these two periods"},
    CurveKey{"factor", "RESULT", "Multiply by this published array"},
    CurveKey{"factor-run", "RUN", "Its run, if that is another"},
    CurveKey{"resolution", "RESULT", "Take dQ from this published array"},
    CurveKey{"resolution-run", "RUN", "Its run, if that is another"},
    CurveKey{"bank", "NAME", "Only this bank's groups"},
    CurveKey{"columns", "N", "Join the bins of the last axis into this many"},
    CurveKey{"rows", "N", "The same for the axis before it, or for the groups"},
    CurveKey{"y", "BIN", "The first bin of that axis"},
    CurveKey{"height", "N", "How many of its bins"},
    CurveKey{"layer", "BIN", "The first bin of the first of three axes"},
    CurveKey{"layers", "N", "How many of its bins"},
    CurveKey{"part", "PART", "on_time (default), or all to take in late events"},
    CurveKey{"difc", "NUMBERS", "For a GSAS file of d-spacings"},
    CurveKey{"format", "FORMAT",
             "csv, xye, gsas, nxcansas or orso (default: by the output's name)"},
};

struct CurveOptions {
  std::string instrument;
  std::string histogram;
  std::optional<uint64_t> run;
  std::optional<std::string> scan;
  std::string monitor;
  bool density = false;
  bool ki_over_kf = false;
  bool coverage = false;
  std::filesystem::path output;
  std::map<std::string, std::string> query;
};

std::string format_of(const std::filesystem::path& output) {
  const std::map<std::string, std::string> formats{
      {"", "csv"},       {".csv", "csv"},     {".xye", "xye"},      {".gsa", "gsas"},
      {".fxye", "gsas"}, {".h5", "nxcansas"}, {".nxs", "nxcansas"}, {".ort", "orso"}};
  const auto found = formats.find(output.extension());
  if (found == formats.end())
    throw Error("the name {} tells no format; give --format", output.string());
  return found->second;
}

std::string path_of(CurveOptions options) {
  if (const auto cause = check_name(options.histogram)) throw Error("{}", *cause);
  std::map<std::string, std::string>& query = options.query;
  if (query["format"].empty()) query["format"] = format_of(options.output);
  if (!options.monitor.empty()) query["per"] = "monitor:" + options.monitor;
  if (options.density) query["density"] = "true";
  if (options.ki_over_kf) query["ki_over_kf"] = "true";
  if (options.coverage) query["coverage"] = "true";
  std::string path =
      fmt::format("/curves/{}?sum={}", options.histogram, sum_of(options.run, options.scan));
  for (const auto& [key, value] : query) {
    if (!value.empty()) path += fmt::format("&{}={}", key, escaped_for_query(value));
  }
  return path;
}

void save_curve(const cluster::Cluster& cluster, const CurveOptions& options) {
  client::Api api(client::access_to(cluster, options.instrument), options.instrument, 60s);
  const client::Api::File file = api.download(path_of(options));
  print_notes(file);
  std::ofstream named;
  if (!options.output.empty()) named.open(options.output, std::ios::binary);
  if (!((options.output.empty() ? std::cout : named) << file.body).flush())
    throw Error("cannot write {}", options.output.empty() ? "the curve" : options.output.string());
}

Action define_curve(CLI::App& command) {
  const auto options = std::make_shared<CurveOptions>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("HISTOGRAM", options->histogram, "A histogram, or a reduction")->required();
  command.add_option("--run", options->run, "The sample's run (default: the newest)")
      ->type_name("ID");
  command.add_option("--scan", options->scan, "Or all finished runs of this scan")
      ->excludes("--run");
  command.add_option("--monitor", options->monitor, "Divide by its counts, and not by the charge");
  for (const auto& [option, type, summary] : kCurveKeys) {
    std::string key = option;
    std::ranges::replace(key, '-', '_');
    command.add_option(fmt::format("--{}", option), options->query[key], summary)->type_name(type);
  }
  command.add_flag("--density", options->density, "Divide by the widths of the bins");
  command.add_flag("--ki-over-kf", options->ki_over_kf, "Multiply by ki / kf");
  command.add_flag("--coverage", options->coverage, "Give the sample's exposure itself");
  command.add_option("--output", options->output, "The file (default: the standard output)");
  return [options, load = cluster_option(command)] {
    save_curve(load(), *options);
    return 0;
  };
}

const Subcommand kCurve("curve", "Save a reduced curve, with its errors", define_curve);

}  // namespace
}  // namespace halvard::cli
