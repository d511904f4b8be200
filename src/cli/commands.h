#pragma once

namespace CLI {
class App;
}

namespace farpipe {

// Each function registers one subcommand, whose callback throws Error on failure.
void AddPrepareCommand(CLI::App& app);
void AddTrainCommand(CLI::App& app);
void AddVerifyCommand(CLI::App& app);
void AddPinCommand(CLI::App& app);
void AddLaunchCommand(CLI::App& app);
void AddThrottleCommand(CLI::App& app);
void AddLimitSpeedCommand(CLI::App& app);
void AddWorkerCommand(CLI::App& app);
void AddPlanCommand(CLI::App& app);
void AddStatusCommand(CLI::App& app);
void AddStopCommand(CLI::App& app);
void AddForgetCommand(CLI::App& app);
void AddForkCommand(CLI::App& app);
void AddEvaluateCommand(CLI::App& app);
void AddGenerateCommand(CLI::App& app);
void AddExportCommand(CLI::App& app);

}  // namespace farpipe
