workers = 8
preload_app = True
