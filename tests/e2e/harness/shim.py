import subprocess


class Shim:
    """C that replaces functions in processes that have `env`. Its FLAG is the path `flag`."""

    def __init__(self, source, folder):
        self.flag, library = folder / "flag", folder / "shim.so"
        command = ["cc", "-shared", "-fPIC", f'-DFLAG="{self.flag}"', "-xc", "-", "-o", library]
        subprocess.run(command, input=source, text=True, check=True)
        self.env = {"LD_PRELOAD": str(library)}
