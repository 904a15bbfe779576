// A bcryptprimitives.dll for Wine only, which every Rust program loads. It fills three gaps in Wine 8.
#include <windows.h>
#include <iphlpapi.h>
#include <ntsecapi.h>

// Wine lacks this, and Rust's standard library imports it.
__declspec(dllexport) BOOL ProcessPrng(void *bytes, SIZE_T length) { return RtlGenRandom(bytes, length); }

// Wine never tells a service of sleep or shutdown, and lets no program do so. So control.c sends
// user-defined controls, and this hands the agent the real ones in their place.
static LPHANDLER_FUNCTION_EX agent;

static DWORD WINAPI translate(DWORD control, DWORD event, void *data, void *context) {
    switch (control) {
    case 128: return agent(SERVICE_CONTROL_POWEREVENT, PBT_APMSUSPEND, NULL, context);
    case 129: return agent(SERVICE_CONTROL_POWEREVENT, PBT_APMRESUMEAUTOMATIC, NULL, context);
    case 130: return agent(SERVICE_CONTROL_PRESHUTDOWN, 0, NULL, context);
    default: return agent(control, event, data, context);
    }
}

static SERVICE_STATUS_HANDLE WINAPI register_handler(LPCWSTR name, LPHANDLER_FUNCTION_EX handler, void *context) {
    agent = handler;
    return RegisterServiceCtrlHandlerExW(name, translate, context);
}

// Wine's SendARP always fails, but its table of neighbours is the kernel's.
static DWORD WINAPI look_up_neighbour(IPAddr of, IPAddr from, void *address, ULONG *length) {
    struct { DWORD count; MIB_IPNETROW rows[64]; } table;
    ULONG size = sizeof table;
    if (GetIpNetTable((void *)&table, &size, FALSE)) return ERROR_NOT_FOUND;
    for (MIB_IPNETROW *row = table.rows; row < table.rows + table.count; row++)
        if (row->dwAddr == of) return memcpy(address, row->bPhysAddr, *length = 6), NO_ERROR;
    return ERROR_NOT_FOUND;
}

// Puts those two in the program's table of imports.
BOOL WINAPI DllMain(HINSTANCE library, DWORD reason, void *reserved) {
    if (reason != DLL_PROCESS_ATTACH) return TRUE;
    char *program = (char *)GetModuleHandleW(NULL);
    IMAGE_NT_HEADERS *headers = (void *)(program + ((IMAGE_DOS_HEADER *)program)->e_lfanew);
    IMAGE_DATA_DIRECTORY table = headers->OptionalHeader.DataDirectory[IMAGE_DIRECTORY_ENTRY_IAT];
    void **imports = (void **)(program + table.VirtualAddress);
    void *registers = GetProcAddress(GetModuleHandleA("advapi32"), "RegisterServiceCtrlHandlerExW");
    void *sends_arp = GetProcAddress(GetModuleHandleA("iphlpapi"), "SendARP");
    DWORD protection;
    VirtualProtect(imports, table.Size, PAGE_READWRITE, &protection);
    for (size_t i = 0; i < table.Size / sizeof *imports; i++) {
        if (imports[i] && imports[i] == registers) imports[i] = register_handler;
        if (imports[i] && imports[i] == sends_arp) imports[i] = look_up_neighbour;
    }
    return TRUE;
}
