# H7: a module's initialisation froze a gateway, and delayed restarts

**How it showed.** During one deploy, a caller of another group waited 31 s. After the service was deleted, its group took as long to restart.

**The cause.** An initialisation has 500 million fuel, which was 30 s of dependent loads. Go can't preempt a guest, so the next collection stopped the whole
process: the gateway as it checked the module, and each replica as it loaded it.

**The fix.** Those loads [now pay](S2-handlers-that-outlast-their-fuel.md), so that module runs out of fuel and is refused. The gateway runs no guest at all:
a [child process](H6-modules-that-are-dear-to-compile.md) does, and refuses a module whose initialisation takes more than a second of processor time, whatever its fuel says.
A replica that starts may still load a module that no service has, and that second bounds what each can cost it.

**The tests.** `TestAModuleThatIsSlowToInitialiseDoesNotStopAGateway`, `TestADeletedServicesModuleDoesNotHoldUpARestart` and `TestACheckApartRefusesAModuleForWhatItReallyTakes`.

**What it costs.** Nothing beyond S2 and H6. An honest module with all of its fuel takes about a tenth of a second.

**Attacked.** Both cases were run again on a busy machine, with the final prices. It held.

**Found by** the independent reviews of `f65167d`.
