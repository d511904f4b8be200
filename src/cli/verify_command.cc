#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "audit/verifier.h"
#include "base/terminal_text.h"
#include "cli/commands.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

struct VerifyOptions {
  std::vector<std::filesystem::path> directories;
  bool has_all_workers = false;
  int thread_count = 4;
};

void PrintMessages(std::string_view label, const MessageList& list) {
  for (const std::string& message : list.messages) PrintEscaped("{}: {}\n", label, message);
  if (list.count > list.messages.size()) {
    PrintEscaped("{}: and {} more\n", label, list.count - list.messages.size());
  }
}

void RunVerify(const VerifyOptions& options) {
  ThreadPool pool(options.thread_count);
  const VerificationReport report =
      VerifyRun(GetPosixFileSystem(), options.directories, options.has_all_workers, pool);
  const AuditCoverage& coverage = report.coverage;
  PrintEscaped("run {}: {} state directories, {} committed steps, {} checkpoints, {} events\n",
               report.run_id.ToHex(), report.worker_count, report.last_step,
               report.checkpoint_count, report.event_count);
  if (report.run_index > 0) {
    PrintEscaped(
        "earlier runs were checked too, but these lines count only the events of run {}:\n",
        report.run_index);
  }
  PrintEscaped("promise 1: a save event or a checkpoint exists for {} of {} committed states\n",
               coverage.saved_state_count, report.committed_state_count);
  PrintEscaped("promise 2: an encode event exists for {} of {} decoded messages; {} refusals\n",
               coverage.matched_message_count,
               coverage.matched_message_count + coverage.unmatched_message_count,
               coverage.refusal_count);
  PrintEscaped("promise 3: the list of microbatches exists for {} of {} committed states\n",
               coverage.updated_state_count, report.committed_state_count);
  PrintEscaped("promise 4: the longest time between two commits of a running worker is {:.1f} s\n",
               report.max_commit_gap_seconds);
  PrintMessages("note", report.findings.notes);
  PrintMessages("violation", report.findings.violations);
  if (report.findings.violations.count > 0) {
    throw Error("verification failed; violations: {}", report.findings.violations.count);
  }
  PrintEscaped("no violation found\n");
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App* command =
      app.add_subcommand("verify", "Checks a run's logs and checkpoints against the guarantees");
  command->footer(
      "Examples:\n  farpipe verify runs/fenmark\n  farpipe verify copies/s0a copies/s1a");
  command
      ->add_option("DIR", options->directories,
                   "The output directory of a run, or workers' state directories")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_flag("--all-workers", options->has_all_workers,
                    "No worker is missing, so every state of the last commit must be present");
  command->add_option("--threads", options->thread_count, "Directories that are read at once")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command->callback([options] { RunVerify(*options); });
}

}  // namespace farpipe
