// `control sleep|wake|shutdown` tells the agent's service so, through stand-in.c. Like Windows, it
// sends only what the service has asked for.
#include <string.h>
#include <windows.h>

int main(int count, char **arguments) {
    if (count != 2) return 2;
    DWORD control = !strcmp(arguments[1], "sleep") ? 128 : !strcmp(arguments[1], "wake") ? 129 : 130;
    DWORD needed = control == 130 ? SERVICE_ACCEPT_PRESHUTDOWN : SERVICE_ACCEPT_POWEREVENT;
    SC_HANDLE manager = OpenSCManagerA(NULL, NULL, SC_MANAGER_CONNECT);
    SC_HANDLE service = OpenServiceA(manager, "tallyproof-agent", SERVICE_ALL_ACCESS);
    SERVICE_STATUS status;
    if (!QueryServiceStatus(service, &status) || !(status.dwControlsAccepted & needed)) return 1;
    return !ControlService(service, control, &status);
}
