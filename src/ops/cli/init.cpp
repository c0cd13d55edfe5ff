#include <fmt/format.h>

#include <fstream>

#include "base/error.hpp"
#include "cluster/access/credentials.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/placement/advice.hpp"
#include "ops/cli/command.hpp"
#include "platform/files.hpp"

namespace halvard::cli {
namespace {

struct InitArguments {
  std::filesystem::path file;
  std::vector<std::string> hosts;
  bool renew = false;
};

void write_starter(const InitArguments& options) {
  for (const std::string& pattern : options.hosts) cluster::expand_hosts(pattern);
  if (!(std::ofstream(options.file) << cluster::starter_file(options.hosts) << std::flush)) {
    throw Error("cannot write {}: {}", options.file.string(), shell::last_error());
  }
  fmt::print("wrote {}\n", options.file.string());
}

int initialise(const InitArguments& options) {
  if (!std::filesystem::exists(options.file) && !options.renew) {
    write_starter(options);
  } else if (!options.hosts.empty()) {
    throw Error("{} exists; add the hosts to it, and run this again without --hosts",
                options.file.string());
  }
  const cluster::Facility facility = cluster::load_facility(options.file);
  if (facility.credentials.empty()) {
    fmt::print("It runs on one machine, where `halvard up` makes its own credentials.\n");
    return 0;
  }
  const auto issued = cluster::issue_credentials(
      facility.credentials, facility.host_names(), alias_names(facility),
      options.renew ? cluster::Renewal::kAll : cluster::Renewal::kIfANameIsMissing);
  fmt::print("{} new certificates in {}\n", issued.size(), facility.credentials.string());
  fmt::print(
      "Each host needs the facility file, and from that directory authority.crt, "
      "operator.token and members/HOST.*\n");
  return 0;
}

Action define_init(CLI::App& command) {
  auto options = std::make_shared<InitArguments>();
  command.add_option("config", options->file, "The facility file, which is made if it is missing")
      ->required()
      ->type_name("FILE");
  command
      .add_option("--hosts", options->hosts, "The machines for a new file, such as 'rack[01-06]'")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--renew", options->renew,
                   "Issue every member's certificate again, for its present key");
  return [options] { return initialise(*options); };
}

const Subcommand kInit("init",
                       "Make a starter facility file, and the credentials that a file needs",
                       define_init);

}  // namespace
}  // namespace halvard::cli
