workers = 8
# Each live view keeps a thread.
threads = 32
preload_app = True
