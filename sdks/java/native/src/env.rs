//! Wrappers for the few JNI calls that the binding makes.
//!
//! Every reference given to these methods is one that the JVM passed to the running native method,
//! of the type that `inforce.Native` declares. That is what the `SAFETY` notes call "ours".

use std::ffi::CString;
use std::mem::MaybeUninit;
use std::slice;

use inforce_edge::{Began, Failure, MAX_UNITS, Name, catch_panic};
use jni_sys::{
    JNIEnv, JNINativeInterface__1_2, jarray, jbooleanArray, jbyteArray, jint, jlongArray,
    jobjectArray, jsize, jstring, jvalue,
};

/// The JVM's first argument to every native method. Only the JVM makes one.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Env(*mut JNIEnv);

impl Env {
    /// Copies a string into `name`, unless it is null, ill-formed or too long.
    pub(crate) fn read(self, string: jstring, name: &mut Name) -> Option<()> {
        if string.is_null() {
            return None;
        }
        // SAFETY: the string is ours.
        let length = unsafe { (self.jni().GetStringLength)(self.0, string) };
        let count = usize::try_from(length).ok().filter(|&count| count <= MAX_UNITS)?;
        let mut buffer = MaybeUninit::<[u16; MAX_UNITS]>::uninit();
        let units = buffer.as_mut_ptr().cast();
        // SAFETY: the string is ours. The JVM writes `count` units, for which there is room.
        name.set(unsafe {
            (self.jni().GetStringRegion)(self.0, string, 0, length, units);
            slice::from_raw_parts(units, count)
        })
    }

    pub(crate) fn string(self, string: jstring) -> Option<String> {
        let mut name = Name::default();
        self.read(string, &mut name).map(|()| name.as_ref().to_owned())
    }

    pub(crate) fn strings(self, array: jobjectArray) -> Option<Vec<String>> {
        // SAFETY: the array is ours, the index is within it, and the element is not used again.
        let element = |index| unsafe {
            let element = (self.jni().GetObjectArrayElement)(self.0, array, index);
            let string = self.string(element);
            (self.jni().DeleteLocalRef)(self.0, element);
            string
        };
        (0..self.length(array)).map(element).collect()
    }

    pub(crate) fn bytes(self, array: jbyteArray) -> Vec<u8> {
        let length = self.length(array);
        let mut bytes = vec![0; length as usize];
        let into = bytes.as_mut_ptr().cast();
        // SAFETY: the array is ours, and there is room for all of it.
        unsafe { (self.jni().GetByteArrayRegion)(self.0, array, 0, length, into) };
        bytes
    }

    /// A new array, or null if the JVM is about to throw for lack of memory.
    pub(crate) fn array(self, bytes: &[u8]) -> jbyteArray {
        let length = bytes.len() as jsize;
        // SAFETY: the array is made to fit the bytes, and is filled only if it was made.
        unsafe {
            let array = (self.jni().NewByteArray)(self.0, length);
            if !array.is_null() {
                (self.jni().SetByteArrayRegion)(self.0, array, 0, length, bytes.as_ptr().cast());
            }
            array
        }
    }

    pub(crate) fn fill(self, array: jbooleanArray, values: &[bool]) {
        let length = values.len() as jsize;
        // SAFETY: the array is ours, and the JVM checks that the values fit.
        unsafe { (self.jni().SetBooleanArrayRegion)(self.0, array, 0, length, values.as_ptr()) };
    }

    /// Runs an attempt of a check, which keeps when it began in `array`. That is null for an only attempt.
    pub(crate) fn with_began<T>(
        self,
        array: jlongArray,
        attempt: impl FnOnce(&mut Began) -> T,
    ) -> T {
        let mut words = [0u64; 4];
        if !array.is_null() {
            // SAFETY: the array is ours, and has as many words.
            unsafe {
                (self.jni().GetLongArrayRegion)(self.0, array, 0, 4, words.as_mut_ptr().cast())
            };
        }
        let mut began = Began::from(words);
        let outcome = attempt(&mut began);
        if !array.is_null() {
            words = began.into();
            // SAFETY: as above.
            unsafe { (self.jni().SetLongArrayRegion)(self.0, array, 0, 4, words.as_ptr().cast()) };
        }
        outcome
    }

    /// Runs a native method. After a failure Java sees an exception, and never the value.
    pub(crate) fn throwing<T: Default>(self, call: impl FnOnce() -> Result<T, Failure>) -> T {
        catch_panic(call).map_err(|failure| self.throw(&failure)).unwrap_or_default()
    }

    /// Has `Native.fail` throw. If a step fails, the JVM's own error is thrown instead.
    #[cold]
    fn throw(self, failure: &Failure) -> Option<()> {
        let jni = self.jni();
        let signature = c"(ILjava/lang/String;Ljava/lang/String;)V";
        // SAFETY: each step follows one that succeeded, and the arguments match the signature.
        unsafe {
            let class = non_null((jni.FindClass)(self.0, c"inforce/Native".as_ptr()))?;
            let fail = (jni.GetStaticMethodID)(self.0, class, c"fail".as_ptr(), signature.as_ptr());
            let fail = non_null(fail)?;
            let text = |text: &str| {
                let text = CString::new(text).unwrap_or_default();
                Some(jvalue { l: non_null((jni.NewStringUTF)(self.0, text.as_ptr()))? })
            };
            let kind = jvalue { i: failure.kind as jint };
            let arguments = [kind, text(failure.reason)?, text(&failure.message)?];
            (jni.CallStaticVoidMethodA)(self.0, class, fail, arguments.as_ptr());
        }
        Some(())
    }

    fn length(self, array: jarray) -> jsize {
        // SAFETY: the array is ours.
        unsafe { (self.jni().GetArrayLength)(self.0, array) }
    }

    fn jni(self) -> &'static JNINativeInterface__1_2 {
        // SAFETY: the JVM made this pointer, and its table of functions lasts as long as it does.
        unsafe { &(**self.0).v1_2 }
    }
}

fn non_null<T>(pointer: *mut T) -> Option<*mut T> {
    (!pointer.is_null()).then_some(pointer)
}
